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

`cli/src/test/stored/keep` writes all of this again, and takes about 20 minutes.

| Kept | Has |
|---|---|
| `format-6/` | The fields, and 7,082 logs with 240,631 commands of every kind, in 1.7 MB |
| `0.7.0.tar.gz` | A killed ledger's folder, which now has a packed sale too |
| `unapplied/0.7.0.tar.gz` | A day's log that is still to be applied, the database that did apply it, a backup and an archive |

That day adds a sealed book, either/or bids in both kinds of sale, plus one, a platform, charges, conditions, calls, a running order, a profile, a deleted draft and a revocation of everyone. Its finished sales and one block of events are cold.
A local cluster's one ledger has no region, so only the backup and the archive have a home.

**Found on the way.** A retry of `POST L/edit` does not get its first answer. The gateway sees that nothing would change, and shows the lot as it is now. It saves nothing, so the day does not repeat that key.
