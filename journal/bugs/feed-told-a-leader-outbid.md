# After a strike, the feed told a leader that they were outbid

**Found by** a separately run test that followed the feed by the manual's rule: tell `previous_leader` if it differs from `leader`.

**How it showed.** Maximums came from A for 150, B for 300, A for 500 and Z for 5,000, and Z's was struck. A led the new lot, and was told that B had beaten her.

**Cause.** Carried bids are placed again in order, and each showed the change of leader that it made on the way.

| Fix | Verdict |
|---|---|
| Have the manual say to pass over `carried_from` | Every program would have to change, and would miss a leader whom the replay really beats |
| Show no change on any carried bid | Misses that leader too. It happens when their raise is struck, or a rival's bid is freed of a cut |
| Show one change, on the bid that ends up leading, from the old lot's leader | Chosen |

Which bid that is is known only at the last step, so the new lot notes it then, and the feed works out `previous_leader` as it reads. A strike's events are withheld until that step anyway.
A leader with no bid left gets `bid_dropped` instead. Strikes from before format 6 have no note, and keep the changes that they showed.
At first they showed none. [A separately run test](../rolling-to-format-6.md) then saw events change under their ids as a ledger was upgraded, and until the step no leader whom a replay beat was told.

**Cost.** A feed reads the lot's record for each carried bid that took the lead.

**Tests.** `RoomReplayTest.theFeedDoesNotTellOldChangesOfLeaderAgain`, `butItTellsOfALeaderWhomTheReplayBeats` and `aStrikeOfFormat5KeepsTheChangesOfLeaderThatItShowed`.
