# The stall test expected an end that never moves

**Found by** the gate, on a host that was about 40% slower than when the same commit had passed it.

**How it showed.** `theOwnerAndThenItsFollowersStallAcrossAHardClose` found no refusal with the code `closed`. The run had no violation.

**Cause.** The test was wrong. Its bids go on for 300 ms past the lot's planned end, and it took that for the real end. But a freeze that runs long brings an election, a stalled gateway makes a gap, and either rightly moves the end by 2 s, past the last bid.
`InTimeTest` already said that 270 ms may be enough for an election. The failed run's figures were not kept. Beside bursts of busy loops, two runs of six had no `closed` either, and in the one that I read the end had moved twice.

**Fix.** The stall faults now judge by the lot's last end: every bid that is first sent over 100 ms after it must get `closed`, where one such refusal used to be enough. The test demands that there were such bids unless the end moved.
That a short freeze moves no end is checked in simulated time, now for frozen followers too.

**The same mistake elsewhere.**

| Demand on speed | Now |
|---|---|
| A takeover within 4 s of a cut, or 8 s of a pause | With `--any-speed` the fault lasts until there is one |
| A run's lots created within 1.5 s | 6 s with `--any-speed`. This is only a margin: the ends are fixed before the lots are sent |
| `LoadIT`: no error for any bidder, so a failover within 2 s | The gate runs it with `--any-speed`. By hand it is as it was, and the simulator allows a failover 600 ms |
| The parts of a run ready within 20 s | It starts again with 80 s if the tool says that they were not |
| 0.5.0 built within 5 minutes, which failed at a load of 175 on 32 cores | 40 minutes |

The third makes the gate check less than it did. That test had not failed: it passed unchanged beside the busy loops.
A second reader found that the option also stops it from counting an attempt that has no answer in 3 s, or a 503 that was read too late to judge. The first row is looser too, and the stall test now believes any move of the end.

**Wrong turns.** I thought of repeating the stall until the end stood, but a slow enough machine never gets there.
Three of my first six runs left a lot unsettled, which looked like a new bug. I had rebuilt the tree while the cluster started, so a ledger had no zstd library, and its settlements rightly waited for the archive.
Then `LoadIT` hung under `stall.py`, which adopted killed nodes and never reaped them.
