# What waited behind a conflict was not sent when the books cleared it

**Found by** a separately run test of the operator's tools.

**How it showed.** An adjustment stayed `pending` for over two minutes after `gavel vouch --bookings`, and the status gave no reason.

**Cause.** The owner looked again at waiting settlements only when it had logged a delivery of its own.

**Fix.** It also looks once bookings have been applied. There is no cost.

**Test.** `RecoveryIT.whatWaitedBehindAConflictIsSentOnceTheBooksHaveClearedIt`.
