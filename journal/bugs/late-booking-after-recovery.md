# A webhook was booked after a recovery had read the books

**Found by** a separately run test of the recovery's fixes.

**How it showed.** The receiver is stalled with a settlement in its socket when the ledgers are lost. It books that after a vouch or restore
has read its folder. The lot was then sold again, and the second sale never settled.

**Cause.** The receiver's fence rose only with the recovered shard's first delivery.

**Fix.** The shard stays held after it has been given the books. Its owner tells the receiver how many bookings were read. In one transaction, the receiver
looks for a later one by an earlier owner of that shard, and only if there is none raises the fence. It now notes who sent each booking. A restored cluster asks about every
shard, because the lost one may have had shards that the backup lacks.

| Option | Why not |
|---|---|
| The command writes the fence into the books before it reads them | A rehearsal, or a restore that then fails, would stop the live cluster's settlements. It does nothing to a copy |
| Raise the fence first, and compare afterwards | A rehearsal that is pointed at the real receiver by mistake would fence the live cluster even when the books show that it is alive |
| Compare the total count | Shards that needed no vouch go on booking, so it would never hold |
| Always demand a second reading after the start | A further step in every restore, for a rare case |

**A house's own receiver** has only the webhook, so this stayed open at first, with advice to drain it before the export. Two facts are needed: that it refuses the lost owners, and that the export
is newer than that. One booking proves both. Each held shard sends a mark, a settlement that charges nothing and carries the recovery's random id, under its new token. The hold ends when the operator
brings an export that has it.

A mark's id has only the epoch and the shard. A second recovery in that epoch therefore gets 422 from any receiver that follows the guide, and stays held. Its sequence shows its epoch to later recoveries, so ids no longer repeat.

| Option | Why not |
|---|---|
| Repeat a known booking under the new token | There may be none, and nothing shows that the export came afterwards |
| Compare the file's time with the fence's | A copy has a new time, and the clocks differ |
| Send each open lot's id under a stale token, and read 412 or 422 | A receiver that skips the token rule would book the probes as sales |
| A new call, as for the bundled receiver | No existing receiver answers it |
| Let the vouch wait and reread the file | A file that is being written may have a mark before it has all that was booked earlier |

**What no sender can close.** A restored cluster does not know the numbers of shards that were made after the backup, and a receiver written to the guide of 0.3.0 keeps a token for each number. So a restore first sends a mark as shard 0, which the guide
now has count for every shard. A receiver that has not taken that rule up can still book such a shard's webhook, if it holds it until after the second export. That lot's sale is not in the backup either, so it is sold twice only if staff enter it again.
A script on real processes showed it. Marks for some numbers beyond the backup's would be a guess, and a row in the house's books for each. A probe could
find out whether a receiver has the rule, but refusing those that lack it would leave every receiver written for 0.3.0 with no restore but `--incomplete-bookings`. Since 0.5.0 there is
[such a probe](../held-charges.md), which holds the charges of new sales and refuses nothing.

**Cost.** A recovery needs the receiver running before staff can resume, and the bundled one of this version. With a file it needs a second export and a second command, and leaves a row for each shard in the house's books.
`--incomplete-bookings` goes on without all that. Each booking at the bundled receiver writes one more row.

**Tests.** `ReceiverRecoveryTest.aFenceRisesOnlyOnceAllThatTheShardBookedHasBeenRead` and its neighbour, `OperationsIT.aBookingThatARestoreDidNotReadHoldsTheSalesUntilItIsRead`, and `RecoveryIT`.
