# A vouch just after the archive's renewal asks for the bookings

**Found by** a separately run check of a record, once, with five replicas and two cells.

**How it showed.** Five ledgers were killed as a new generation of the archive began. `gavel vouch --lost … --whole-archive` then said "give --bookings" three times, with no reason, and their shards stayed held. Giving the bookings was not tried.

**Cause.** Those shards had runs only in an older generation. `Succession.find` ignores that tail, so the vouch learns neither where the archive ends nor of any trouble.

A held shard writes no new run, so that lasted for good. In the simulator it took a loss within 600 ms of the renewal.

**Fix.** A vouched owner reads the last run whatever its generation. It first fences every generation, since fences are by generation and a lost owner may not have heard of the renewal. The older tail can end a hold but never contradicts a log, because a renewal gives it up.
A shard's first note under a new policy now keeps the tenures, without which no log can be shown to hold that tail. Whenever a vouched shard stays held with nothing to compare, it now says so.

**What I first meant to do, and did not.** `--whole-archive` could have ended such a hold too. But dropping the archive and adding it again a week later leaves the same generations as a renewal, and closes are settled unarchived in between. The store has then lost nothing, and still lacks them.
So only the bundled receiver's books can end it, and otherwise the vouch asks for `--bookings`, as a restore does.

**Tests.** `ArchiveVouchTest.aVouchJustAfterARenewalRestsOnTheOlderGenerationAndFencesIt` and the one after it. Both failed before the fix.
