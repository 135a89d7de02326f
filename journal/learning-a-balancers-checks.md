# Learning how often a balancer checks

A gateway takes its balancer for dead after two missed checks, so it must learn their interval. Too long a guess sells lots that nobody can reach, as [two](bugs/new-gateway-never-missed-its-balancer.md) [bugs](bugs/balancer-outages-blunted-the-watch.md) showed.
Too short a guess moves ends, and if it is never corrected, a quiet sale never closes.

Only the first and last of these options were run. The others were rejected on paper, by the gaps shown.

| Option | What breaks it |
|---|---|
| The longest recent gap, as before | Outages of 5 and 9 s raise the patience from 3 s to over 11 s |
| Learn nothing from a silence that counted as an outage | Outages of 2.5, 5 and 9 s never count, and each raises the patience. A balancer that is slowed is dead for good |
| Learn a longer gap only if clients came during it | A quiet sale has none |
| Learn only from like gaps in a row | Two machines that check every 30 s can leave gaps of 2 and 28 s for ever |
| An interval for each checking address | Several checkers may share an address |
| **A rhythm where there is one, and otherwise the longest recent gap** | Chosen |

`CheckInterval` counts checks within 0.9 s as one round. Four gaps in a row within a quarter of the first are a rhythm, and set the interval.
For the next 32 gaps only another rhythm changes it. With no rhythm it follows the longest recent gap, up to 35 s.

Before the second check it assumes 1 s. Assuming 35 s would spare slow balancers one false alarm, but would sell lots for 71 s behind one that died after one check.

## What remains

- A crash loop passes for slow checks after four like outages with one check between them, or after 32 gaps with no five checks in a row. A slowed balancer sends just the same. `BalancerChecksTest.aLongCrashLoopPassesForSlowChecks` pins both.
- With no rhythm, as before a gateway's fifth check, an outage still raises the patience, to 71 s at most. Five even checks put it right.
- Five or more evenly spaced checks that are always followed by a pause of over twice their gap look like a crash loop, and raise an alarm in each pause that has no client.
