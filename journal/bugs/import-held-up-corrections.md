# A large import held up corrections, and lists that it could not change

**Found by** a test of imports under load.

**How it showed.** While a committed list was moved into place, all of its sale's reads waited, and all staff's commands but a pause, a resume and a client's bid.
Lots did close meanwhile, so one could be sold while the clerk's withdrawal waited.

**Cause.** Waiting was the simple way to keep anybody from seeing which rows had moved.

**Fix.** A lower reserve or maximum, and a timed lot's withdrawal, now move the rows that they need and go ahead, as a bid does. During a list of lots, bidders can register, be saved and be listed. During a list of bidders, the sale and its lots can be read.

**What remains.** Whatever shows the kind of thing that is being imported still waits, and so do other edits and the rostrum. No other sale waits, and no bid or close.

**A failed attempt** let reads of the sale and its lots through, with each lot's staged row in place of its stored entry. In a sale of two lots, a list retitled one and added a third. That gave two wrong answers:

- The sale said three lots and the list had two, since a new lot is in no index until its row moves.
- A bidder who read the new title, and bid with the edition that came with it, was refused as `lot_changed`. Each row begins an edition as it moves.

So editions, the order of lots, the search index and a live sale's first lot would all have to be fixed at the commit. Done in one entry, that is the unbounded work that staging removed. A wait is better than either.

**Cost.** None. The commands go ahead from format 5.

**Tests.** Four in `EditsDuringImportTest`, beside `listsStillWaitForTheRowsToMove`, which pins the rest.
