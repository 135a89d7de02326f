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

## Checks that had been loosened

Second readers compared each changed test with the old one, and restored two at once. Twelve stayed looser for a while. Somebody who had written none of those changes then took each in turn.

| Check | What it had ceased to catch | Now |
|---|---|---|
| The simulator's `NO_ERROR` | Any failure of a bid on a booked lot while a cold store was unwell | It excuses only `outcome_unknown`, and only if a replica shows the sale as retired |
| Its `Acceptances` | A wrong `lot_changed` long after a notice | As it was: no such refusal is allowed. The bidder waits 0.5 s after a notice, since its bids name no edition and a gateway's date may be that early |
| Its last comparison of replicas | A shard that was level once, and then diverged | The old check runs as well, with the store down, so that no notes of snapshots keep shards from resting together |
| Its `SealedBooks` | The places of dropped bids | Exact again. Only a dropped bid that a limit may have cut can come later than its amount ranks, and none can come sooner |
| `OpenStarvationTest` | A failover in which starved links also close | Both failovers run at 20 moments, with upper bounds that the old test lacked. See below |
| The twin | The codes of refused calls, the first lot with no running order, the summary's hammer total, a timed sale's exact book, and 350 seeds | All are back, as is a lot's having no source until it has a leader. The 550 seeds are fixed, so that the gate's result depends only on the code |
| `RollingUpgradeIT` | A real `upgrading` refusal | Restored. The claim that no request needs format 7 was wrong: a revocation with `forget_bidders` does |
| `GapIndexPropertyTest` | An upgrade to the newest format | Restored. Format 7 moves ends further than format 5, so the standard is a shard that is upgraded alike and read after every entry |
| `InvitationTest` | An invitation that ends in an outage of the ledgers | It cannot last, since a broadcaster cannot tell that outage from a cut. It must now last for 1.25 s, and be back within three heartbeats of the first answered bid |
| `NewKeyApiTest` | Closes that wait over 3 s for a slow provider, and a true bid during a forger's fetch | The second has its own test. Closes must wait for a fetch, or a true bid is lost, so a test holds them to the fetch's timeout |
| `CallMemoryTest` | The cap on waiting calls across houses | Restored, for 100 houses |
| Two browser tests | An interrupted search that completes, and a key that is pressed after an expiry | The key is pressed again, and must send nothing. An ended sign-in now leaves nothing on the page, so the search must be wholly cleared, and work when it is typed again |

**What the strict checks found.** No wrong answer.

- With links that close for 20 s and then last, 5 of 20 starved failovers still gave no receipt in a minute. The simulator was wrong a second time: its dial succeeded only if the peer was running at that instant, where a kernel would take the connection. With that mended, all 20 have a receipt within 8 s of the links' lasting.
- A live sale that is ended before any lot has opened, and then gets another lot, shows its old first lot as the current one until the clerk opens the new. The old twin never ended a sale. That is left as it is.

**The waits before N** in two of the console's tests were read too, and hide nothing. The console refuses N for 0.4 s after lots are added to or taken from its list, and both tests had just done that. Their assertions are unchanged.
Unit tests of `NextLots` show both the refusal, and that a lot which was opened makes way at once.
