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

The gaps were not traced. The drill does not wait for one ledger to be back in its shards before it strikes another.
The first run ended on a mistake in the drill's own reading of the books, so its archive was checked by hand.
