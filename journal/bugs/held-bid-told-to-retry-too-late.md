# The owner told a held bid to retry when the retry could no longer be in time

**Found by.** A separately run test that checked its record of clients' requests against the promises, in two random runs
with slow disks.

**How it showed.** A bid read 2.5 s before the final end got `outcome_unknown` 0.8 s before it, and its retry `closed`.

**Cause.** `Undecided` gives up on a held bid after 1.8 s, in a way that the lane does not report, so that late bids move no
end. But a gap's 2 s run from its stamp, and a slow commit used them up.

**Fix.** Nothing is given up while a gap is owed or committing. If the gateway's patience runs out first, that is a bid
turned away, which earns another gap. A held bid whose lot has meanwhile been extended is logged again rather than given up.
The opposite mistake was there too: a late bid that met a full queue on its release counted as turned away. It now gets the
unreported answer.

**Cost.** With very slow disks a lot can get a second gap.

**Test.** `FinalEndTest.aHeldBidIsNotToldToRetryWhileAGapIsCommitting`.
