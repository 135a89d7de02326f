# Checking the first fixes of 0.8.0

Three separately run tests tried 0.7.0 where nobody had, and found 17 bugs. None lost a receipt. Four more then had about 25 minutes each to break the fixes, on a machine that was far too busy for times to mean much.

| Part | Finds | Of which the fixes had made |
|---|---|---|
| Rules and files | 9 | 5 |
| Recoveries and past sales | 1 | 1 |
| Outages and quorums | 2 | Both are limits of the new rule for jammed doors |
| Gateways, access and pages | 3 | 1, a revocation's key that is taken again |

So about half of what was found after the fixes was new. It lay where a fix had added a state, such as a lead that rests, which older code did not know of. The twin missed those, because its model was written with the same rules in mind.

The first whole run of the simulator's seeds found three more bugs. Four scripted tests that had passed by their seeds' timing failed once that moved. Two showed old bugs of the product, and two showed faults of the simulator.

Nobody separately tried real cells, five replicas, hammers under a jam, uploads of photographs, or the fixes of these finds.

## Checks that are looser than they were

Second readers compared each changed test with the old one. Two were restored: the twin now also compares after every entry and retry, in 25 of its evenings, and a page's test again records every standing that it shows. These remain:

| Check | What it no longer catches |
|---|---|
| The simulator's `NO_ERROR` | Any failure of a bid on a booked lot while a cold store is unwell. It should excuse only `outcome_unknown` in a retired sale |
| Its `Acceptances` | A wrong `lot_changed` long after a notice, unless it lasts |
| Its last comparison of replicas | A shard that is level once, and then diverges under the same owner |
| Its `SealedBooks` | The places of dropped bids |
| `OpenStarvationTest` | A failover in which starved links also close. That gave no receipt in 60 s on 4 of 20 seeds, and on 6 with 0.7.0 |
| The twin | The codes of refused calls, the first lot with no running order, the summary's hammer total, and a timed sale's exact book. It has 200 seeds, and had 550 |
| `RollingUpgradeIT` | A real `upgrading` refusal, since no request needs format 7 |
| `GapIndexPropertyTest` | An upgrade to the newest format |
| `InvitationTest` | An invitation that ends for up to 1.5 s in an outage of the ledgers, as is now meant |
| `NewKeyApiTest` | Closes that wait over 3 s for a slow provider, as is now meant |
| `CallMemoryTest` | The cap on waiting calls across houses |
| Two browser tests | An interrupted search that completes, and a key that is pressed after an expiry |
