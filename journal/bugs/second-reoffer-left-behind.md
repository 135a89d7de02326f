# A file leaves a second re-offer behind

**Open. Found by** a separately run test of [the fix before it](own-times-left-a-reoffer.md).

**How it shows.** Lot 2 is offered again as 2-R, and that as 2-R-R. A file with rows 1, 2-R and 3 gives times a day later. It is accepted, and 2-R-R stays on the old day.

**Cause.** No file has given 2-R its cells, so `LotCells.weighAll` takes its new end as outdated, and the turn does not move. `LeftBehind.rowOf` still counts the row as covering the goods.

**Not yet tried.** This and [its opposite](reoffer-put-off-twice.md) come from keeping a turn for each id. One turn for each chain of re-offers should end both.

**Test.** `TimetableApiTest.aFileThatNamesAVoidReofferLeavesItsSuccessorBehind` pins it.
