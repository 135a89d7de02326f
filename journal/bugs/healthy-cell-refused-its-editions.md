# A healthy cell refused its own editions when another was restored

**Found by** a separately run test, once, on real processes.

**How it showed.** The directory's cell was restored. Sales in the other cell were not paused, yet a bid that named their current edition got a final `lot_changed`. A last-second bid would have been lost.

**Cause.** Every shard enters the directory's new epoch, so that a lost sale that is made again repeats no number. A bid took any edition of an earlier epoch for one that may have been lost.

**Fix.** From format 7 an edition stands if the shard has not been recovered since its epoch, and the sale was made no later. Sign-in links already go by those two epochs. Without the second, a bid for a lost sale could count in a new one of its id.

**Left.** An edit with such a `based_on` still gets `edited_meanwhile`, and loses nothing. Every house is still told `history_lost`, since the directory may have lost its facts.

**Cost.** Two comparisons for each bid.

**Tests.** `ConsentTest.anEditionStandsWhenAHealthyShardEntersAnotherCellsEpoch` and `anEditionOfALostSaleDoesNotStandForANewOneOfItsId`.
