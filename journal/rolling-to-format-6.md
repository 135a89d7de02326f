# Rolling from 0.6.0 to format 6

**Problem.** The gateway, the rules and the node were restructured for 0.7.0, and format 6 was opened. A separately run test rolled real clusters forward under load, and read the tests that had been changed on the way.
Everything shared four cores, with `GAVEL_PREPARE=no` and often a build beside it. So these runs judge answers, and say little about times.

## The storm

`testing/upgrade-drills/roll` now upgrades every node within one storm from 0.6.0's load tool: 1,000 requests a second on one lot, a third of them retries, with 300 watchers.
Three ledgers, two gateways and the receiver are each killed and started on the new build. A ledger is killed or frozen for 3 s after each, and four more times after the step.
Eight other sales take random trade. In twelve more, staff pause, withdraw or save 0.3 to 0.6 s before a lot's end.

| Order | Requests in the storm | Unanswered | Violations | Longest gap | Staff's last calls lost, before the step | After it | Keys and reads repeated | Archive |
|---|---|---|---|---|---|---|---|---|
| As documented | 100,000 | 0 | 0 | 6.8 s | 3 of 210 | 0 of 300 | 2,000, all alike | Passed `--check` |
| A gateway first, a ledger last | 80,000 | 0 | 0 | 8.9 s | 1 of 223 | 0 of 178 | 1,834, all alike | Passed `--check` |
| As documented, on a later build, at first beside two other clusters | 100,000 | 0 | 0 | 18.4 s | 0 of 185 | 0 of 180 | 1,559, all alike | Passed `--check` |

The drill did not then wait for one ledger to be back in its shards before it struck another. [A later run](upgrading-to-0.7.0.md#real-clusters) traced such gaps.
The first run ended on a mistake in the drill's own reading of the books, so its archive was checked by hand. In the others, all 577 closes outside the storm's own sales were booked once.

## Old clients and old data

`clients` passed: 0.6.0's walk-through and its two clients ran unchanged. `data` found no difference in any of its four ways, on 3,600 to 3,900 keys and reads each.
Its `backup` way failed at first, because the drill took every older backup to be unsigned.

## The record of what clients saw

A judge outside this repository replays each sale's feed by the manual's rules, and checks every answer, stream, webhook and booking against it.
The faults were kills, freezes, cuts, power cuts, slow and old disks, and the loss of a quorum.

| Cluster | Requests | Bids | Lots | Faults and upgrades | Alarms about answers | About time |
|---|---|---|---|---|---|---|
| 3 replicas, rolled as documented | 53,630 | 13,191 | 505 | 15 | 372, all one bug | 0 |
| 3 replicas, gateways first, with the fix | 74,135 | 17,839 | 2,226 | 24 | 0 | 218 |

**The bug.** An upgraded ledger gave the carried bids of earlier strikes another `previous_leader`, under the same event ids. [They now keep what they showed](bugs/feed-told-a-leader-outbid.md).

The judge needed three changes: format 6's rule for `previous_leader`, the ask that a strike puts back, and a re-offer's inheriting a change of title. 0.6.0 has the last two as well.
The 218 late answers took up to 5.5 s. All were asked of one gateway in about its first 6 s, while a ledger was starting too. They were not traced further.

## Tests that had been changed

| Test | As strict as before? | Now |
|---|---|---|
| `AbsenceTest.shardsResumeAfterALongStop…` | No. It had stopped placing a sale behind the cut | A second test does so on nine seeds. `noNewSaleIsPlacedWhileItHearsNone` pins the limit, and passes on 0.6.0 too |
| `DeliveryWindowTest` | No. One rest could be either of two lengths | That case runs without jitter, and is exact |
| `ArchiveIT` | No. It missed the refusal that names running nodes | It reaches that through a copy of the archive |
| `HouseRecoveryIT` | No. It had lost the charge of another house's new sale | That sale is refused during the hold, and charged after it |
| `Commissions.isAboveACut` | Looser, as the rule is | Unchanged. It also excuses a refusal after the client has bid as much again, and has never asked whether the cut came first |
| `Evidence`, `Clients`, `FinalEndTest` and `LongStrikeTest`, for dated commands | Yes, by reading. Withdrawn lots, which staff there now make, are excused as void ones are | Unchanged |

**A wrong guess.** The feed's new test failed with and without the fix. `Saleroom.inFormat(5)` made a shard at level 0, which no release has run and which has no feed. It now logs the level as an owner does, and the four tests that used it still pass.

**Not fixed.** A node reports only straight to the directory's owner. If that is cut off from the owners of all shards, it places no new sale until the cut ends, although a third node reaches both sides. A fix would pass reports through that node.
