# Second offers from before format 6 are not counted

**Found by** a separately run test of an upgrade. It is still open.

**How it showed.** A sale of two lots had one second offer from 0.6.0 and one from after the upgrade. The list of sales said 1, so the pages counted three lots.

**Cause.** A sale keeps that count only from format 6.

**An attempt, which was undone.** The list counted the lots of an older sale that has any second offer. That gave the right number. But once the sale had gone to the cold store, the list needed its packs, so the public list of sales would have failed whenever the store was down. Counting once, in the log, would have to fetch every such past sale. That was not tried, for a number that no bid or charge depends on.

**Test.** `StandingsTest.aSecondOfferFromFormat5IsStillNotCounted` pins it.
