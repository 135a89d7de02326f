# A vouch just after the archive's renewal asks for the bookings

**Found by** a separately run check of a record, once, with five replicas and two cells.

**How it showed.** Five ledgers were killed as a new generation of the archive began. `gavel vouch --lost … --whole-archive` then said "give --bookings" three times, with no reason, and their shards stayed held. Giving the bookings was not tried.

**Cause,** by reading. Those shards had runs only in an older generation. `Succession.find` ignores that tail, so the vouch learns neither where the archive ends nor of any trouble.

It is open. No fix was tried, and no test shows it.
