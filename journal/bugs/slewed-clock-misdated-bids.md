# A clock that was being slewed made a distant gateway lose timely bids

**Found by** a separately run test of the core, with a preloaded library that slewed one process's clocks.

**How it showed.** A gateway's packets took 200 ms to the ledgers, and its clock was being corrected at 8.3%. Six of six bids that it read 145 ms before the end got `closed`, and no end moved.

**Cause.** A lane bounds the owner's clock from below by heartbeats and from above by echoes, and kept the tightest of each, allowing 100 ppm of drift. Under a slew the upper bound followed the clock and the lower one stayed. They met 200 ms from the truth, which looked like a perfect measurement.

**Fix.** `NodeClock` remembers the bounds of the quickest round trip. A message that tightens one by over 5 ms may show a move, so the other is measured again. A round trip that is only slower still changes nothing.
A link that is slower than it was can hide a slew. So once four echoes in a row seem quicker, the lower bound is never over 100 ms above what the fastest slew, 10%, would allow.

**Cost.** Dates are vaguer for a heartbeat or two after a link gets quicker. A link that is slow towards the gateway for seconds, and uneven the other way, can pass for a slew. A late bid then moves the end where it was refused before.

**Tests.** `NodeClockTest`. Eight of its eleven cases failed before.

**What did not work.** Applying the 100 ms limit always needs no guess. But a link that stays slow towards the gateway then moves ends for late bids, and `FinalEndTest.aLinkThatBecomesSlowMakesNoBidEarlierOrLater` failed.

**Rejected on paper.**

- *Dropping bounds that contradict each other,* as the finder suggested. The lower bound is already wrong by the whole uplink when the first contradiction comes.
- *Allowing 10% of drift always.* That adds up to 60 ms to every span, so a healthy link of over 40 ms would move ends.
- *Taking every echo after a rise.* It can be from before a suspend, and then makes a narrow, wrong pair that no later round trip replaces.

**Gentle slews.** One of under 0.5% stayed hidden at first, and made dates 100 ms late after 20 s or more. It moves an echo by under a millisecond for each heartbeat, so no four in a row seemed quicker.
While heartbeats seem slow, the count is now of echoes that are each the quickest so far, and only one that is over 5 ms slower starts it afresh. Four of the seven cases of `norDoesAGentleOne` failed before. In the others, jitter had made four falls in a row by chance.

**What remains, and why.** A slew shows only after two heartbeats, so dates are up to 40 ms late just as it begins, which is inside the promise's margin.
And a slew stays hidden if the link to the ledgers slows down at least as fast, for as long as it takes to cost 100 ms. Heartbeats then seem ever slower and echoes no quicker, which is exactly what a lane sees of right clocks and a queue that builds up towards it.
Only doubting every such date covers both, and that is the attempt which failed above. `aSlewIsKnownToMakeDatesLateIfTheLinkSlowsAsFast` pins it.
