# The checker said that an end had moved too far

**Found by** a scaled-down `process-faults-5`, in which two ends were 1.1 to 1.2 s [past the checker's bound](../untraced-alarms.md).

**How it showed.** I cut off two of five ledgers, and killed two more 3 s later, on starved cores. The owners logged each gap. The alarm came back twice, by 0.8 and 0.6 s.

**Cause.** The checker's. An outage gives its grace to the sale's first open lot, and the rest move as far. The checker looked only at lots with a bid within 0.5 s of the silence, and took the earliest of those for the first.
At 100 bids a second the true first, due 2 s sooner, can have none. In one case the gap ran from 669,417 to 679,108 ms. Lot 15 went from 669,960 to 688,799, exactly as the rules say, and the checker judged lot 16.

**A wrong guess** was a watermark that stood still. It had no lag at the last entry before either outage.

**Fix.** An earlier lot that was still open, and that moved by just the same amount, is judged in its place. That moves both bounds, so a move that is 2 s too short no longer passes. Both alarms are gone from the same record.

**Test.** `test_the_grace_is_the_first_lots_though_nobody_was_bidding_on_it` failed before, on either bound.

**Not shown.** The first run's record is gone. Its rate of bids and the size of its excess fit this cause, which is all that can be said.

**Another false alarm remains.** That record also has "lots moved by different amounts". One lot's last bid came just after a short gap and its neighbours' just before, so their moves span two gaps. The ends stayed exactly 2 s apart.
