# The alarms that were never traced

Earlier fault tests left alarms with no record and no cause. This is what came of raising them again on 0.6.0. All runs had at most five cores of a busy machine, which is fewer than most of the drills need, so they say little about times.
No record showed a lost receipt, a second close or a wrong booking.

## Came back, with a cause

| Alarm | What the record showed |
|---|---|
| [A simulated evening with 40% of packets lost](leases.md#every-sickness-on-many-seeds) breaks `IN_TIME` | One of 204 again, now seed 60. The lane's lease expired at 16.73 s, with a gap that moved the end to 18.74. It read the sale's first bid at 18.54, and refused it at 18.80. That is [a sale's first request at a gateway with no lease](limits-of-promise-7.md). The check excuses a lane only from 2 s after it learns of the loss, and is unchanged |
| In the `restore` drill, bids that were in time get `closed` | Nine did. Each got 503 `recovering` while its sale was paused, over 100 s before the lot's end, and the checker next sent it 54 to 59 s after that end. The check of promise 7 rightly passes them, but the figure `late refusals` counts them |
| That drill misses its other aims | Sales are held until the restore has been copied. Its 13 shards were copied one after another, in about 40 s beside another test, which was the whole phase. The command itself took 5.8 s |
| `process-faults-5` ends with lots open | 542 were, and none was more than about 2 s past its end when its sale was read. A restart took 10 to 18 s, where the timetable allows a few, so kills overlapped and so much time was given back that the recorder gave up. Its three other failed checks named lots that were open then, or closed while it read. The rest held over 1,768,361 requests. Of its storms, one left 520,137 bids unanswered, and two could not begin |
| Pausing two of five replicas costs 1.5 to 3.2 s | A node on full cores asks its peers for up to 1,125 ms more silence (`CpuContention`). With one bidder, four such pauses cost 583 to 646 ms while the cores were half idle, and 1,541 to 1,650 ms beside busy loops of the lowest priority. The drill fills four cores even at 150 bids a second, and its pauses then cost 1.6 to 2.1 s. None took 3.2 s |
| [A page got an update with no state](ten-evenings.md) | With the tool's pages made to scout all the time, 200 of them raised it 38 times when they threw a scout's state away, as they once did, and never when they kept it. An outage alone did not raise it |
| [Closes within 2 s of a 503](checking-0.5.0.md#a-close-within-2-s-of-a-503), excused on a gateway's own word | Three records of a separate checker had 53 excuses, for that or for a bid that was shut out. In 52, the owner's log shows that the gateway had lost that shard's lease by the close. The other's shard was not recorded |
| A bid that a strike carried is not the one that was made | All 20, in four records, were bids from the room or a telephone that had answered a slip. That checker had the rules of 0.5.0. Given [today's table](../docs/rules.md#striking-a-bid), it predicts each amount, and 15 more in a new run. One of those records did show [a bug](bugs/lowered-ask-kept-its-version.md) |
| [Two cores fail the full storm](installing.md) with a killed owner | Twice of two, with 17,667 and 22,762 violations. Each figure is exactly that run's count of failed attempts, of which this fault allows none. Every bid was answered. With `--any-speed` a third run had no violation. Six nodes and the tool share the cores, and answered 1,000 to 1,400 bids a second of 6,667. That is far more errors than the first time, and I did not run 0.5.0 beside it |

The `restore` drill allowed no `recovering`, which the manual promises, and was [corrected](bugs/restore-drill-could-not-pass.md).

## Came back, and is explained in part

**Errors that take over 3 s.** Each attempt now records [when the tool last had read all its input](bugs/load-tool-read-refusals-late.md), which gives the least that an error can have taken.

| Run | Errors | Read after over 3 s | The slowest | The tool's longest stall | Over 3 s by that bound |
|---|---|---|---|---|---|
| `close-overloaded` | 92,058 | 34,706 | 5.9 s | 3.9 s | None; the most is 1.5 s |
| `bench/outages --unbounded-retries` | 4,645,318 | 2,168,664 | 46 s | 16 s | 11,192, up to 22 s |

Twelve of the 51 busiest bidders, among 2,000, had 8,475 of those 11,192. A gateway [stops reading a stream](../docs/limits.md#streams) whose client is far behind with its answers, which would explain them. No capture shows that, nor that the others came in time.
Neither run had a violation or an unanswered bid.

**`process-faults-5`, scaled down,** still failed. It had 100 bids a second and a fiftieth of each storm, but shared its four cores with the gate and another test. Restarts took 8 to 17 s, so kills overlapped again, and it had 75 misses.
No check of receipts failed in 379,357 requests. It ended with 77 lots open, none over 1.1 s past its end when its sale was saved. The alarms that I read about screens and bookings named lots that were open then, or closed meanwhile. The drill has yet to pass on 0.6.0.

**An end that moves too far** came back in that run, twice, by 1.1 to 1.2 s after outages of about 14 s. A later run raised it twice more, and there [the checker had judged the wrong lot](bugs/checker-missed-the-first-lot.md).

## Did not come back

| Alarm | Runs |
|---|---|
| `close-overloaded` breaks promise 7 | One, with 92,058 `overloaded` and no violation, so the promise has now been checked under overload. The first alarm's description fits [the tool's late reading](bugs/load-tool-read-refusals-late.md) |
| Decisions without a quorum; an end that moved 281 ms too far; requests with no final answer | None of these in the checker's record of that `process-faults-5`, nor in its six disk outages alone on three replicas, with 325,800 requests. I had left out the step that copies a disk, so the two old ones were empty |
| A lost lease with no `Reconnect: true` | None of 929 such answers, in those three records. [The likely cause](bugs/sent-away-after-the-lease-was-back.md) is fixed |
| [A bidder's list, and a resume's time](two-false-alarms.md) | Neither, in five records with 143,712 requests. The new one, in two cells, had two other alarms. Five events differed by [what a viewer may not see](../docs/rules.md#who-sees-a-maximum). And 771 answers took over 3 s, all within 15 s of a kill of every gateway on starved cores |
| [Three violations on starved gateways](weak-gateways.md) | None in two runs in which one of two such gateways died under 3,000 pages. Neither had an `overloaded`, so the presumed cause was not tested |
| A killed restore says that a cluster exists | One run of the drill, with four kills, passed its stricter check |
| Simulator seed 872 | Seeds 860 to 889 pass. A seed plays other faults on other code, so this says little |
| [Failovers of 30 s on slow disks](bugs/no-election-on-slow-disks.md) | 100 simulated ones, with three of five replicas left and that mixture of disks. The longest took 15.3 s, or six syncs |

## Not run again

| Alarm | Why |
|---|---|
| 280 ms on a narrow link; 44 watchers who left; two slow runs at 30,000 bids a second; 42,394 bids turned away at 45,000; a crowd that never got into eight starved gateways | Each needs eight cores or more |
| The evenings' widened rules; one 503 after 3.3 s | Those scripts are not in the repository. The separate checker above stood in for them |

## The lot that never closed

[This](stricter-gate.md#two-alarms-on-a-starved-machine) is still not traced. About 25 repeats and 300 simulated seeds closed.
I read the leases, the owner's queue and closer, the shard's clock, and a lane's watermarks, markers and deferrals for a state that can stick, and found none. One stuck gateway would be enough only while the others were unsound or the owner strained, since otherwise it loses its lease. The owner's own commands are never refused, so `Leases.committing` ends with a commit or with the term.

The record says less than it seemed to. The failed test printed no figures, and an unanswered bid is no violation, so it is not known that every bid was answered. Nor is it known that the lot was overdue.
The tool waits about two minutes, and a minute of outage or refusals rightly moves an end by two: when I stalled every sync for 70 s on that build, the end moved to 143 s.
That is only a lead. The owner was read 8 s after the pause, so the trouble would have had to begin later, with the lot still open. My three forced runs did not give the same output.

A second reading added the timers, the gaps' lengths, and a gateway's turnstile and calls, and found nothing either. Nor did these runs:

| Runs | Faults | Result |
|---|---|---|
| 18 on real processes, with five replicas and that test's load | Every process frozen at random for 20 s from before the bids, for up to 0.7, 2.5, 5 or 12 s at a time | No violation |
| One more | Likewise for 95 s, up to 5 s at a time | No violation |
| 1,085 simulated, and 1,301 on a build from the hour of the alarm | The owner paused for 8 to 13 s before the end. Most processes, and in a third of the runs every disk, stalled at random for 8 to 25 s | Every lot closed. After the trouble, none had more time left than the trouble had lasted, plus 1.1 s |

The alarm now says where the lot's end was, and a failed test prints the figures.

**The hunt has stopped, and the next case should explain itself.** Once a shard's first end is 5 s old, its owner's log and `gavel status` name the sale and the step that it awaits:
a commit, the clocks, a gap, a way in, or the gateways that are silent, lag or may hold a bid. The text has no times in it, so the log has one line for each change of cause.
Logging every lane's watermark was the other option, but that is hundreds of lines at a large cluster's worst moment. An overdue close leaves a cluster `healthy`, since a restart of all gateways rightly causes one.

## The other drills

From 0.5.0, `clients` passed, and so did `data` after a kill and from a backup. Of the house drills, `evening`, `rehearsal`, `lost_sales` and `backup-0` were run, and passed.

**`roll` failed,** with storms of 3,000 bids. All seven storms passed, and no answer differed. It then kills each ledger as soon as the last has started, and each was down for up to 19 s.
The second came back unproven, since the first had only just started when it went, and the third was dead by then. Nothing was served for 150 s, until the drill gave up. That is [a known stop](waiting-for-a-minority.md). The drill is unchanged.

## New sales with no owner after a restore

A separately run test of houses' recoveries saw this once, on a starved machine. After a restore and a second vouch, two new sales still got `no_quorum` after 60 tries. That run's record is gone, and two causes fit it.

- **The shards were still being copied.** After a backup's restore they are copied one at a time, in about 1.5 s each, and take no command until a quorum has them. In another separately run test, the slowest of 40 new sales took 17 and 21 s, against 5 s otherwise. Sixty tries last about 18 s. It did not record the errors' code.
- **The house was still held.** A vouch succeeds once it has released any house. The directory refused a held house's new sale, but the gateway heard only that it was unavailable, and answered `no_quorum`.

The second cause fits all that is known: a second vouch, two sales and not one, and `no_quorum` that outlasts any copying. It gave exactly that answer every time in a test, and [is fixed](bugs/refused-new-sale-told-no-quorum.md).
Without the record the first cannot be ruled out, but it is only a wait. Neither leaves a sale without an owner, and they now give different codes, so this alarm is closed.

## Raised again on 0.8.0

| Alarm | Runs | Result |
|---|---|---|
| Simulated evenings with 40% of packets lost break `IN_TIME` | 600 seeds, from 0 | None did. In 28, closes missed their aim for time, always with bidders on the sick gateway. That fits the brief wait for a gateway with no lease, but they were not traced |
| [A bid that was 154 ms early was shut out](checking-broadcasters.md) | `broadcast-mix-1` and `-2`, on four cores | Neither had a miss, in 126,000 requests. The first record is gone, so the cause is still unknown |
| [Closes that were 1 to 2 s late with no known cause](a-machine-dies.md) | None | An owner now logs what a close awaits from 1 s on, so the next case should explain itself |
| The lot that never closed | None | `FaultsUnderBidsIT` now prints the owners' reasons when a run fails, and `OverdueCloseIT` tests that report in the gate. An overdue close alone fails no test, since most faults rightly cause one |
