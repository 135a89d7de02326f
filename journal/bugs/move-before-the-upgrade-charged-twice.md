# A move under 0.5.0 still charged a lot in two systems

**Found by** a separately run test of the upgrade.

**How it showed.** System A booked a lot, and the house moved to B under 0.5.0. After the upgrade, the lot's adjustment went to B, so each system charged a buyer.

**Cause.** A shard keeps former addresses only from format 5, and had copied that move already.

**Fix.** In format 5, an owner first logs the house's earlier moves from the directory, and only then copies more. Those addresses then keep their lots like any other. A charge that is pending at that step stays with the present address, which may have booked it.

**What went wrong first.** Every lot went by the time of its close. A separately run test passed a lot under A, and sold it after the move, so that 0.5.0 charged the buyer in B. Its cancellation then went to A, and a resend left the sale out.
An adjustment from before the step now goes by its own time, and later ones follow the last of those.

**Cost.** If the old URL is gone, the first adjustment of such a lot waits, and `failure` asks for `replaces`. The step reads the shard's pending charges once for each house that has moved.

**What cannot be inferred.** 0.5.0 sent a charge that was pending at a move to the new URL, and logged only that it was booked. So "booked by A before the move" and "booked by B after it" leave the same state.
0.6.0 took such a lot for A's, which is far likelier, and charged it twice when that was wrong.

**So format 6 asks.** A lot is in doubt if it closed before its shard took the earlier moves, unless the books have placed it. Its adjustment gets `accounts_unknown` until it names a system, which is stored where the books' word would be. A resend lists it and leaves it out.
A house is in doubt by default, and its owner logs `had_one_address` if the directory shows neither a move nor a loss by then.

| Option | Why not |
|---|---|
| Judge by the shard's former addresses alone | A URL that 0.6.0 took for a lost one leaves no former address. Only the directory still shows the loss |
| Doubt only lots that closed before the last move | A shard copies a move later than it is dated, and 0.5.0's restores lost moves. It would be one more guess |
| Accept the adjustment, and hold its charge | Staff would see a corrected invoice and no question. A refusal reaches the one person who can look |
| No `--include-doubtful` | A house that moved once could refill lost books only by adjusting every old lot |

An answer that differs from where the lot's pending charges are going, or from an earlier answer, gets `lot_conflict`, since that system may have booked them. `replaces` moves those.
What 0.6.0 has already charged twice stays so, and an adjustment does not reverse it in the other system.

**Test.** `ReceiverSwitchTest.aMoveFromBeforeFormat5KeepsSettledLotsWithTheFormerSystemAndPendingOnesWhereTheyAre`, and the one after it. `aLotFromBeforeAMoveInFormat4IsAdjustedWhereAnAdminSays` and the two after it have the question, and the house drill `moved` plays it from a real 0.5.0.

**What followed.** A restore [moved such a lot again](restore-moved-an-adjusted-lot.md).
