# A withdrawn or void lot's row stopped a sale from being put off

**Found by** a separately run test of imports.

**How it showed.** The row that the manual says to keep refused any new first close or gap. Without it, a void lot's re-offer stayed a week behind.

**Cause.** The timetable gave the closed lot a new end, and a closed lot cannot change.

**Fix.** Its entry stays, and its turn is kept with its cells. A void lot's row stages an implied row for the re-offer, which a row of its own replaces. A re-offer that would be left behind between two rows refuses the file.

**Rejected.** Just ignoring the row. If it is the first, the same first close would put the sale off again at each import, and a new lot after it would close a week early.

**Tests.** `TimetableApiTest.aWithdrawnLotKeepsATurnThatMovesWithTheOthers`, `TimetableApiTest.aReofferIsPutOffWithItsVoidLotOrByItsOwnRow`.
