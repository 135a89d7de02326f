# A restore took damaged books for empty ones

**Found by** a separately run test of the operator's tools.

**How it showed.** With one flipped bit in a copy of the receiver's log, or an empty `accounts.db`, it reconciled nothing and succeeded. A booked lot was then sold again.

**Cause.** It opened the folder as a receiver does, which makes new books in an empty file. SQLite takes a bad frame for the end of its log.

**Fix.** The books are opened read-only and checked. Two or more commits beyond the frames that SQLite accepts mean damage, since a crash can tear only one.
A restore and a vouch also refuse bookings with fewer lots of a sale than the ledgers know were settled, which catches a wrong folder or a cut export.
A held shard sends no settlements, or it would get ahead of the export.

**Cost.** Damage to the very last commit looks like a crash. A house that exports only recent bookings needs `--incomplete-bookings`.

**Tests.** `BookingsTest`, and `OperationsIT`, which vouches with an empty file.
