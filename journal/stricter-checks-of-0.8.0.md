# Stricter checks for 0.8.0

This follows [the first reading](checking-the-first-fixes-of-0.8.0.md#checks-that-had-been-loosened) of the changed tests, and was done by somebody who had written none of them. The machine's load was 45 to 85 on 32 cores, so nothing here is timed.

## The simulator

**Problem.** Five checks had each gained an excuse after a failure. All guessed the order of events from their dates, or ignored it, because each lot's history was read alone.

| Option | Verdict |
|---|---|
| Narrow each excuse | Rejected. A timely bid is dated before entries that it follows, so dates give no order |
| Read the log's position after each answer | Rejected. More requests would redraw every seed |
| **Use the sale's feed, which every run already reads** | Chosen. It has all the lots' events in the log's order, and is already compared with the histories |

| Check | What it let through | Now |
|---|---|---|
| `Restrictions` | A cut of any depth, if the bidder's bids, won or lost, added up to over the limit | `Commitments` follows the log, and every cut must be to exactly what the bidder's other leads and purchases left. That covers limits that staff lower too |
| `OtherPlatforms` | A result that went to any later offering | It is found by its key, and no re-offer of that lot may come before it in the log |
| `LinkedLots` | A missing extension beside any lot that staff closed at about that time | Positions decide whether the other lot was open |
| A past sale's 503 | That answer to any bid | All the sale's lots must have closed before it |
| `Commissions` | A refused row beside any cut or correction, even a later one | That must come before the list's last event, and a cut must not have been bid up again. A list that left no event is still placed only between the version that the clerk saw and its answer |
| `Evidence` | A wrong `clock_versions`, if the older state was seen after the newer | Both orders are compared |

Seeds 0 to 1,499 and 1,500 from 1,000,000,000 pass, so the excuses had hidden nothing in those. With cuts made one penny too deep in a copy, the 24th correcting seed fails. No bug was planted for the other five.

**A wrong guess.** The first model rounded a cut down to the increment, and seed 1000000023 failed. With a table of increments any amount is a valid bid, so the rules were right.

## Changed tests, read a second time

Every change to a test or drill since `eb83305c` that took out a line was read.

| Test | Verdict | Now |
|---|---|---|
| `DoorsTest` | **Was looser, and hid [a bug](bugs/next-owner-forgot-a-fault.md).** Its jam had been moved to before the hand-over | Both orders are played |
| `TouchTest` | Was looser. No crowd arrived any more | Every case runs with a crowd and without. Only `lull` is passed over, and only with a crowd |
| `ScreenTest` | Was looser. One case no longer cleared the flag that it then required | It does again |
| `LostCellTest` | Its old case waits for the archive first. The new one, with commits that were given up, never used the sale again | It resumes, bids and settles |
| The twin | The first reading had restored all but one check, and skipped a leader's shown maximum on any lot where a "plus one" had stepped | That must be within the one step. Comparing after every entry, and retrying every command, is still done in an eighth of the evenings, or 204 sales |
| `MovedClocksTest` | As strict. One case has no crowd, since a crowd now defers far ends, which two new cases test | It shares `JoinedPage` with `TouchTest` |
| `InputSchedulerTest` | As strict. The old order was the bug, and a crowd's end is checked 1 s later because its handshakes now take 1 s. The test of the newcomers' pace charges 250 µs for a handshake, where it read 250 bytes | Unchanged |
| `ArchiveVouchTest` | Stricter: twelve wakings, a third with the store down. Its known limit now needs an operator's word, which is the fix | Unchanged |
| `ServingQuorumTest`, `StandingsTest`, `WatermarksTest`, `BidRatesTest`, `ConnectionsTest` and the tests of files, notices and colours | Pins of open bugs became tests of their fixes, with exact results | Unchanged |
| `LoggedAbsenceTest`, `unattended.py` | A vouch after a power cut now pauses, on purpose. The price is still checked | Unchanged |
| `KeyWaitApiTest` | Its crowd has Gavel's own tokens, since a provider's no longer share their room. The assertions are the same | Unchanged |
| `DistanceTest`, `QuickRefusalTest`, `PrepareIT`, `NettyNetworkTest`, the models | Stricter | Unchanged |
| The other drills and fixtures | They follow new signatures, format 7 and encrypted backups | Unchanged |

## Older loosened checks

| Check | Outcome |
|---|---|
| The stored day left out its edit's key | It has one, and a day recorded with this build replays. 0.7.0's recording cannot be rewritten. The script had also stopped at a file that format 7 refuses, and `record.patch` no longer applied. Both are mended |
| A vouch without the store never read the price | It gives the bookings, and then requires the price and the pause |
| The pin for large saves took the worst of twelve floods | Each must wait for one or two saves, and some for two. Four of the twelve do. A save's 1.5 s is still assumed |
| `bench/search` rested between reads | It also times reads with no rest |
| The gate plays real faults at any speed, and `PatientApi` repeats a 503 for two minutes | Left. A limit in real time fails on a busy machine, and so does one in attempts, since an outage's 503 comes in 250 ms. The simulator holds every sale to 10 s after its faults, in simulated time. So a long stop that only real processes have still passes the gate |
| Drills that were run again on more cores, or with a longer timetable, a milder storm, or waits for health | Not run again, for want of idle cores. **Their first results stand:** a gap of 1.62 s beside a lost cell, the missed aims of `process-faults-5` and `restore-5`, 52 s in a hasty upgrade, and no page that bid while it was moved. A stuttering broadcaster's 503 is what the manual says |
| 25 planted bugs need no seed | Not reached. Searching 5,000 seeds for each would take about 30 core-hours here. Each has a scripted test |
| The outside checker trusts `received_at`, and skips paused sales | Not reached. A client cannot see when a gateway read its bid, so the first needs a tap in the gateway's kernel |
| The simulator's clerk puts no lot back, and neither checker signs in, sends photographs or runs the notifier | Not reached. The twin puts lots back. The simulator has no HTTP, which the others need |

## Disks that really fail

`testing/recovery-drills/failing_disks.py` gives three ledgers ext4 on sparse files, and fails all three at once under bids. It then unmounts, checks the file systems, and starts the ledgers as after a reboot. It ran once.

| Fault | Ledgers | Receipts | Changed or lost |
|---|---|---|---|
| Writes and syncs fail beneath the file system | Most stopped, with status 70 | 1,848 | 0 |
| The file system is full | The same | 349 | 0 |

A real reboot, torn blocks and the receiver's checkpoint are still only modelled.

## The same log in two builds

The last comparison of format 5 had come before 0.7.0's last change of a rule. The logs of today's tests of the rules and the directory were given to each pair of builds.

| Builds | Held to | Logs | Commands | Differences |
|---|---|---|---|---|
| 0.7.0 and `49bf1f6a` | Format 6 | 4,740 | 824,915 | 0 |
| 0.6.0 and 0.7.0 | Format 5 | 4,556 | 729,755 | 1 |

The one is the fuzzer's. It had set the top bit of a number's tenth byte, which protobuf's parser accepts and its skipping does not. So the command was not held back to format 5, and only 0.7.0 knew it. No encoder writes such a number.
It remains true that a replica does not ignore newer fields, and that only the owner's and the gateway's guards keep them out of the log.

## Two 503s in simulated time

`HouseApiTest`'s fixture, its ledger, the routes and the router were searched for a real clock, a thread or a shared counter, and have none. The cause of its two old failures is still unknown.

## The manual

These guarantees had gone as pages were shortened, and are stated again. Each has a test.

| Guarantee | Test |
|---|---|
| A restore refuses an altered backup | `OperationsIT` |
| A receiver that hangs delays no other house | `HouseIT` |
| No charge is booked in two places | The simulator's `ONE_SETTLEMENT` |
| Versions and sequences jump above all earlier ones, so no lost event's id is used again | `ReconciliationTest` |
| A cut-off gateway warns 2 s before a lot closes without it | The simulator's `IN_TIME`, indirectly |
| A slow commit extends a lot | `FinalEndTest` |
| A Java `call` takes effect at most once | `GavelClientTest` |
| `GET L` is never older than what was shown | The simulator's `FRESH_READ` |
| A vouch with an archive needs no bookings | `ArchiveVouchTest` |
