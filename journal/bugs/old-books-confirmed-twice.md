# The receiver confirms an old copy of its books to a second restore in the same epoch

**Found by** a separately run test of the recovery's fixes. **Still open; no fix has been tried.**

**How it shows.** A backup is restored, and a lot is sold and booked. Within the same five minutes another file is restored, with the same copy of the books and
no `--after-epoch`. The runbook forbids both. The receiver confirms the copy, and the lot is sold again.

**Cause.** `Books.fence` overlooks bookings from the restore's own epoch, since its other shards may have been released already. It cannot tell two restores with one epoch apart.

**A fix.** A random id for each restore, logged with the books that it was given and sent with the fence. The receiver would refuse an equal token with another id.

**Test.** `known-issues/old_books_confirmed_twice.py`.
