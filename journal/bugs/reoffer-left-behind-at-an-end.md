# Putting a sale off left behind the re-offer of its first or last lot

**Found by** trying [an earlier fix](withdrawn-row-refused-a-postponement.md) on a real cluster, with the void lot in each position.

**How it showed.** Lot 3 of 3 was voided, and its row deleted from the file. A later first close moved lots 1 and 2 by a week, and 3-R kept its end, unannounced. So did 1-R.

**Cause.** Only the lots between two rows were looked at.

**Fix.** After its last row, a file that puts lots off looks before its first row and after its last. If all that is open there is re-offers, and one would be left behind, the file is refused and names it.
An ordinary open lot there shows that the file is for a part of the sale, such as its second day, and then nothing is refused.

**Tests.** `TimetableApiTest.theReofferOfTheFirstOrLastLotIsNotLeftBehind` and `aFileForPartOfASaleLeavesTheOtherPartsReoffers`.

**A second round.** A separately run attempt to break this left a re-offer behind in two more ways: under a new number after the last lot, and by a wider gap with no new first close.
A file for the whole sale now answers for every re-offer beyond its rows, and a row that moves past a re-offer counts as putting it off. The test is `norIsOneThatHasANewNumberOrThatAWiderGapPasses`.

**A further separately run test** found that a whole catalogue with a wider gap was told to add a row that it had. The first lot's turn did not move, so its re-offer got no row of its own, and looked left out. The check now asks whether the first offer has a row.
It also found that rows with their own times left a re-offer behind, and [one search then replaced all these checks](own-times-left-a-reoffer.md).
