# After a restore that lost a move, a lot was charged in both systems

**Found by** a separately run test of [the fix for two systems](charge-booked-in-two-systems.md).

**How it showed.** After a backup, a lot was booked in one system, and the house moved to another. Once the backup was restored, the lot's adjustment went to the second.

**Cause.** A lot's system was worked out from the time of its close and the times of the moves, which are what a recovery loses. The exports say which system booked each charge, and that was thrown away as they were merged.

**The first fix** gave a lost address the time in its hand-over. That left four ways to the wrong system:

- Both addresses were lost, and the admin gave only the newest again.
- The lot closed between the `PUT` and its shard's copy.
- The lot was pending at an unused address, and the lost history had moved it.
- After a vouch, the shard copied both addresses before it was given the bookings, and forgot the first as never used.

**Fix.** A system is known by the newest hand-over in its export, and each recovered close keeps that hand-over's time. The close then goes to the address that the directory had at that time.
A recovery records one lost address for each system, and a shard forgets no address. A lost former address has a name such as `lost-2030-03-17T17:46:40.123Z`, and its charges wait until an admin gives that as `replaces`.
A recovered adjustment keeps its own system's time, and the lot's later adjustments follow the newest of those, since a lost `replaces` may have moved them.
Another separately run test had meanwhile shown three more results of the old reckoning: a move that took two `PUT`s was dated by the second, and a resend both took a lost lot's adjustment to the wrong system and left out a moved one.

A vouch also recorded only the oldest lost address, since that record took a revision of today and so seemed newer than the rest. That was seen in the code.
So was that `gavel resend` listed a lost address under the time of the house's first, which was the wrong `--since`. It now gives the hand-over's.

| Option | Why not |
|---|---|
| Put the URL in the hand-over | It may hold a password, and the cluster's receiver books the hand-over too |
| Ask each address whether it has the close, under a stale token | A receiver that has lost its tokens would book the question |

**Cost.** One more `PUT` for each lost former system, or two if it is to stay in use.

**What followed.** The address that an admin gave again was [taken for the lost system's unchecked](unused-system-taken-for-the-lost-one.md).

**Tests.** `ReceiverSwitchTest` has each of the four. `HouseRecoveryIT.aRestoreFromBeforeAHousesSystemsAsksForTheirBookingsAndChargesNoOtherReceiver` loses both addresses on real processes, and `testing/house-drills/run` does so by a vouch too.
