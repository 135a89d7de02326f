# A file left a second re-offer behind

**Found by** a separately run test of [the fix before it](own-times-left-a-reoffer.md).

**How it showed.** Lot 2 was offered again as 2-R, and that as 2-R-R. A file with rows 1, 2-R and 3 gave times a day later. It was accepted, and 2-R-R stayed on the old day.

**Cause.** No file had given 2-R its cells, so its new end was in doubt, and a closed lot's doubtful cells are passed over. The turn did not move, but the row still counted as covering the goods.

**Fix.** A new and later end in the row of a void or withdrawn lot moves its turn. If staff set that turn by hand, the file is refused. **Cost:** none.

At first every later end applied, on the guess that no edit by hand can set a turn. One from before the void does, and a separately run test had a mistyped cell come back to the re-offer.

**Test.** `TimetableApiTest.aChainOfReoffersHasOneTurnWhicheverOfItsLotsAFileNames` and `anEndThatWasCorrectedByHandDoesNotReturnToItsLotsReoffer`.
