# The receiver confirmed an old copy of its books to a second restore in the same epoch

**Found by** a separately run test of the recovery's fixes.

**How it showed.** A backup is restored, and a lot is sold and booked. Within the same five minutes another file is restored, with the same copy of the books and
no `--after-epoch`. The receiver confirmed the copy, and the lot was sold again.

**Cause.** `Books.fence` overlooks bookings from the restore's own epoch, since its other shards may have been released already. It could not tell two restores with one epoch apart.

**Fix.** Each recovery has a random id, logged with the books that it was given and sent with the fence. The receiver notes which id it confirmed in each epoch. It refuses
another, and refuses any new id in an epoch from which it has seen a token.

The first design only refused an equal token with another id. That misses a restore into the epoch of a vouch, or of a restore that asked for no confirmation. It also left out a vouch
from old disks and old books, which sold nothing twice but repeated receipts' ids.

Fresh books do not release such a shard, because its ids and versions would repeat. Lifting a running shard's epoch would need a new token, which only a recovery gives. So the status
says to take a backup and restore it.

**Cost.** That second restore, after a mistake that the runbook forbids. One small table in the receiver's file, which earlier releases ignore.

**Tests.** `RecoveryIT.aRestoreIsHeldIfAnotherHasSoldInItsEpoch` and `theBundledReceiverConfirmsOnlyTheFirstRestoreOfAnEpoch`, and `ReceiverRecoveryTest.aSecondRestoreInOneEpochIsNotConfirmed` with its neighbour.
