# One sale that could not be read held up every sale's notices

**Found by** reading, and again by a separately run review.

**How it showed.** In tests, one failed read for a re-offer stopped the feed's whole page. With new `--data`, one unreadable past sale would have stopped all notices for good. Each of a down shard's notices also held a courier for a read of up to 3 s.

**Cause.** The page and the couriers were shared, and neither knew that a failure belongs to a sale.

**Fix.** An event whose read fails is saved aside, with its sale's later ones, in the transaction that moves the cursor. Another thread tries them in order. Only the fields that the notifier reads are saved, so no name reaches its disk.
A sale whose notice cannot be judged is then tried by one courier at a time, with rests of half the outage so far, from 0.5 to 20 s.

**A wrong first version** took any verdict as proof that the sale was back. Most text notices are dropped after a read of the profile alone, so every courier would have been let in again. A trial now reads the lot first.

**Cost.** After a long outage a sale's notices can wait 20 s more. The first failure still holds the couriers that met it, and the page, for one read of each such sale.

**Tests.** The two `aSaleThatCannotBeRead…` cases of `NoticesTest`.
