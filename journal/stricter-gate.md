# A stricter gate

A separately run review of 0.5.0 listed checks that had been loosened after they failed, and faults that the gate never played on real processes. This is what became of each.

## Planted bugs

Any seed that failed with a patch and passed without it counted as a catch. But every change draws the seeds afresh. If a kind of fault fails now and then by itself, a harmless patch is "caught" too: the review showed that by changing an interval from 1,000 to 900 ms.

Each patch now names the checks that its bug should break. I wrote those names from the patches' descriptions, having seen the results of 12 of the 35. A failure of another check is passed over, and a seed that breaks the named one without the patch too stops the run.
Two names were added afterwards. A confirmation that serves later readers broke `ALL_OR_NONE` four times in 558 seeds and `FRESH_READ` never, so that patch names both. A vote for an older log loses receipts, which `SAME_ANSWER` sees before `RECEIPT_KEPT` can.

Three bugs had been caught by a check that says little about them:

| Bug | Was caught by | Now |
|---|---|---|
| A follower acknowledges before it syncs | `EVERY_EVENT`, seed 14 | `SAME_ANSWER`, seed 109 |
| A coalesced heartbeat confirms reads | `EVERY_EVENT`, seed 8 | `FRESH_READ`, seed 16 |
| A snapshot forgets the keys | `NO_CRASH` | `EQUAL_REPLICAS`, seed 5 |

Later fixes made two bugs so rare that any change might have failed the gate. Giving each one of the existing kinds of fault did not help, so each got a fault that is aimed at it. Such faults are drawn only by name, and leave the other seeds as they were.

| Bug | First seed that caught it | Aimed fault | Then |
|---|---|---|---|
| Closing without waiting | 824, probably because the wait for stragglers hides it for 1.3 s | All gateways lag alike, by up to 2.5 s | 11 |
| A vouch for any silence | 2,856 | After the power cut, the node that is cut off is neither the lost one nor the laggard | 162 |
| Linked lots are left behind | None, since only seeds with corrections link lots | None; it starts at those seeds | The sixth |

I also added a crash in mid-snapshot, for the patch that reuses a half-loaded keyspace. Five minutes of seeds on one core did not catch it. Keyspaces are now numbered by the time of the start, so the patch only leaks disk, which no promise covers. The fault stays, and the gate plays 300 seeds of the aimed faults on the real code.

## Loosened checks

| Check | Now |
|---|---|
| A killed restore could fail in any way once two nodes had joined | Only "a cluster already exists" passes, also for the last attempt, whose result had been ignored |
| A gap could reach back to a waiting bid, but need not | It must. A bid that waited over 3 s may have lain in a frozen gateway, and still sets only the upper bound |
| A sale that was ever paused owed no time after a failover | Only failovers and outages within 3 s of a pause are skipped. The record knows when a pause was answered, not when it was logged |
| A gateway could lack its lease for the rest of the phase | It has 5 s from when it runs again |
| Any `adjusts` excused a second charge | It must name the lot's settlement |
| `close-overloaded` passed on a machine that it did not overload | It fails unless bids get `overloaded` |
| Only one bid in 19 of the overload benchmark could win | `WINNING_ONE_IN=1` gives the old load |
| The browser tests' proxy retried any refused stream | Only once its own process has been frozen |
| A close could wait 18 writes behind a crowd | The old case, with 8, is back beside it |
| The rolling upgrade skipped itself without the git history | In the gate it fails |

For the lease I first added a figure, the time into a phase of the last such answer, with a limit. Ending the phase and starting another that does not allow those answers does the same with no new code.

**Not done.** Four lanes 150 ms away still need only keep an owner 85% busy. That case was written with 85% and was never stricter, and more is a matter of speed. Ten planted bugs are still caught only by a scripted test.

## Faults on real processes

`LoadIT` demands that bidders see no error, which needs a failover within 2 s, and so cores of its own. That is why it played so few faults.
The promises themselves do not depend on speed: an honest 503 is a right answer. So `gavel load --any-speed` drops the two demands that do, and `FaultsUnderBidsIT` runs beside the other fault tests.

After a fault, the tool used to start whatever was dead, without asking who had killed it. A ledger that crashed on waking from a pause would have passed. It now remembers the processes that it killed, and any other that has ended is a violation.
I checked that by killing a gateway by hand during a run.

## Two alarms on a starved machine

All six tests passed on four cores that they shared with a soak. Then two failed in a gate that shared its machine with other clusters, at a load of 50 to 60 on 32 cores. Their logs had been deleted; a failed test now keeps them.

**Promise 7, in the full storm.** Bids got 503 within 1.5 s of the end, and their retries got `closed`. Each of the ten that were printed had its 503 over 3 s after it was written. The check assumes that a 503 reaches its client within 0.5 s, which is a demand on speed that I had missed.
I first loosened the check, without showing that the end was right. That is undone, and [the alarm is traced](bugs/load-tool-read-refusals-late.md).

**A lot never closed,** with five replicas and a paused owner. This is [not traced](untraced-alarms.md#the-lot-that-never-closed). Four plain repeats and five with frozen gateways and busy cores all closed. So did 19 more beside busy loops, eight of them meant to lengthen the pause, and 300 simulated runs in which every process was starved.
One of those found [another bug](bugs/gap-made-an-empty-version.md).
