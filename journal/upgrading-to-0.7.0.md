# Upgrading to 0.7.0

**Problem.** The rules and the directory gained 11,000 lines for 0.7.0, and must still apply a log of format 5 as 0.6.0 does. [Earlier rolls](rolling-to-format-6.md) had gaps in receipts of up to 18 s that nobody had traced.
A separately run test, which wrote none of that code, checked both and then froze format 6. Everything ran on four cores.

## The same log in two builds

Reading the changes to existing rules found no missing branch, but most new rules have none to find: they wait for a field that format 5 cannot log. So [`replay`](../experiments/lockstep/README.md#recorded-logs-in-two-builds) gave the same entries to `2dcc6dfb` and `a129abb7`, and compared each one's answers and written rows.

Old tests cannot know which rules have changed. So it also took the new tests' logs, which aim at just those rules, and turned their step to format 6 into one to format 5.

| Logs | Distinct logs | Commands | Differences |
|---|---|---|---|
| Shards, from both builds' tests and 120 seeds of 0.6.0's simulator | 7,953 | 1,517,618 | 0 |
| The directory, likewise | 675 | 88,239 | 0 |

**A wrong guess.** The first run also left the new fields in, since a replica is meant to ignore them. 617 logs differed. A sale's terms keep unknown fields, so a sealed book came to life when the new build read them back from its store.
In the fuzzer's logs, broken text in a new field also stopped only the new build from decoding the command. Neither can be logged: a new owner refuses such a command, and [a new gateway sends none to an old owner](bugs/early-gateway-half-does-commands.md).
But those two guards are all that there is, and ignoring is no second line. Only bids keep their new fields in the comparison.

## Freezing format 6

`cli/src/test/stored/keep` writes all of this again, and runs most of the unit tests to do so.

| Kept | Has |
|---|---|
| `format-6/` | The fields, and 7,082 logs with 240,631 commands of every kind, in 1.7 MB |
| `0.7.0.tar.gz` | A killed ledger's folder, which now has a packed sale too |
| `unapplied/0.7.0.tar.gz` | A day's log that is still to be applied, the database that did apply it, a backup and an archive |

That day adds a sealed book, either/or bids in both kinds of sale, plus one, a platform, charges, conditions, calls, a running order, a profile, a deleted draft and a revocation of everyone. Its finished sales and one block of events are cold.
A local cluster's one ledger has no region, so only the backup and the archive have a home.

**Found on the way.** A retry of `POST L/edit` does not get its first answer. The gateway sees that nothing would change, and shows the lot as it is now. It saves nothing, so the day does not repeat that key.

## Real clusters

[`roll`](../testing/upgrade-drills/README.md) now follows [the manual](../docs/upgrading.md): a backup, then each node stopped and started on the new build, and a wait for health. After each it kills a ledger or freezes one for 3 s, and does so four more times in format 6. It then adds a broadcaster in a storm from the new load tool, with one more fault.
The other storms come from 0.6.0's tool, with 300 watchers. Twenty more sales take staff's trade, with an archive and settlement.

| Build | Way | Faults | Requests in storms | Unanswered | Violations | Longest gap | Afterwards |
|---|---|---|---|---|---|---|---|
| `60963252` | The manual's, at 300 a second | 7 kills, 4 freezes | 120,000 | 0 | 0 | 0.29 s | 9,790 keys and reads were alike once. A time limit then ended the run, before the books and the archive |
| `1f1ef051` | The same | 5 kills, 6 freezes | 102,000 | 0 | 0 | 0.57 s | 8,221 were alike with each ledger down in turn. 1,285 closes were booked once, and the archive passed `--check` |
| `1f1ef051` | `HASTY`, at 1,000 a second, beside another cluster | 14 kills with the upgrades', 3 freezes | 170,000 | 0 | 0 | 52 s | Likewise, with 3,520 and 619 |

In the second run, 4 of staff's 1,069 last-moment commands lost to a close before the step, as format 5 allows. None of 683 did after it.

**The long gaps** came back only when the drill did not wait for health. `gavel start` returns before a starved node listens, so the next kill took the quorum. Two ledgers were not ready in 11 of 15 looks during that run's gaps of 3.9 and 3.6 s.
In its gap of 52 s the ledgers were killed seven times, and the gateways were starting again at its end.

**About 20 s of that gap are not explained.** Two ledgers ran then, both of the new build and in format 5, with threads held up for 0.2 to 0.6 s. The directory got an owner after 6 s, but no other shard did until the third ledger was back and one of the two had been killed again.
Killing all three of an idle cluster and starting two gave owners within 4 s.

## Old clients and old data

| Check | Build | Result |
|---|---|---|
| `clients`: 0.6.0's walk-through, and its Java and JavaScript clients while a gateway and a ledger are killed | `60963252` | Passed unchanged |
| 0.6.0's pages and their browser tests, with those pages put into the new gateways' jar | `1f1ef051` | 158 passed. One could not start, since the copy lacked the load tool's source. Time limits ended the runs before the rest, and one had stopped after 23 |
| The stored folders and unapplied logs of 0.1.0 to 0.6.0, and the backups and archives of 0.5.0 and 0.6.0 | `39efbd20` | Every answer was as before |

Backups from before 0.5.0 are not stored, and `data` was not run again to make fresh ones.
