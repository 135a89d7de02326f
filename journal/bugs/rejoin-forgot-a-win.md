# A join forgot that its stream had been told of a win

**Found by** a separately run check of clients' records, under faults.

**How it showed.** A stream was told `won`, and then moved the lot from `follow` to `lots`, as a tab does when it is shown again. Staff adjusted the lot to another buyer before its state came. The stream got a true standing, but no `outbid`.

**Cause.** A join ended every watch that was no longer followed and not yet shown, and then started a new one, which knew nothing of the win.

**Fix.** A watch that the join lists in either way goes on. **Cost:** none.

**Test.** `StreamJoinTest.aWinnerIsToldOfAnAdjustmentThatCrossesItsTabsReturn`.

**A second case.** A separately run test found that the win was still forgotten if the join asked for the lot as the sale's current one. Which lot that is, the gateway learns only with the answer.
So such a join ends no watch that has told of a win. One that turns out not to be current ends when it next has news. `StreamJoinTest.soIsOneIfTheTabAsksForTheCurrentLot` shows it.
