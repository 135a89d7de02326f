# A follower that woke after many closes applied them in one turn, and died

**Found by** a separately run test of replication.

**How it showed.** A follower was paused for 24 s while 240,000 lots closed. It woke, was deaf for 9 s, and stopped with "the state database has stopped taking writes", on a sound disk.

**Cause.** A turn's budget counted bytes of log, and an entry that closes 200 lots has about 30. Whether the database was behind was asked only before the turn.

**Fix.** A turn looks at the time and at the database after each entry, and gives the rest back to the Raft core. See [bounded work](../bounded-work.md).

The core hands out confirmed reads along with the entries that they must see, so those now wait until the entries have been applied. The first version kept only the newest such round,
which would have starved every read for as long as each turn was cut short. It keeps a queue.

**Tests.** `HeavyBacklogTest`. Its first form passed without the fix, because entries reached the follower a few at a time. A slow disk makes them all ready at once.
