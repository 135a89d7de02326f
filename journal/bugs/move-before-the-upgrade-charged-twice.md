# A move under 0.5.0 still charged a lot in two systems

**Found by** a separately run test of the upgrade.

**How it showed.** System A booked a lot, and the house moved to B under 0.5.0. After the upgrade, the lot's adjustment went to B, so each system charged a buyer.

**Cause.** A shard keeps former addresses only from format 5, and had copied that move already.

**Fix.** In format 5, an owner first logs the house's earlier moves from the directory, and only then copies more. Those addresses then keep their lots like any other. A charge that is pending at that step stays with the present address, which may have booked it.

**What went wrong first.** Every lot went by the time of its close. A separately run test passed a lot under A, and sold it after the move, so that 0.5.0 charged the buyer in B. Its cancellation then went to A, and a resend left the sale out.
An adjustment from before the step now goes by its own time, and later ones follow the last of those.

**Cost.** If the old URL is gone, the first adjustment of such a lot waits, and `failure` asks for `replaces`. The step reads the shard's pending charges once for each house that has moved.

**What no fix can mend.** 0.5.0 sent a charge that was pending at a move to the new URL, and logged only that it was booked. So "booked by A before the move" and "booked by B after it" leave the same state.
Such a lot is taken for A's, which is far likelier. If A is gone, as it usually is when charges were pending, the adjustment waits, and `replaces` puts it right.

**Test.** `ReceiverSwitchTest.aMoveFromBeforeFormat5KeepsSettledLotsWithTheFormerSystemAndPendingOnesWhereTheyAre`, and the one after it. `aChargeThatFollowedAMoveBeforeFormat5IsStillAdjustedInTheFormerSystem` pins what is left.

**What followed.** A restore [moved such a lot again](restore-moved-an-adjusted-lot.md).
