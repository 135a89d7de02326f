# Countdowns were slow after a machine's suspend

**Found by** reading, and then by a check of clients' records, during which the machine's wall clock jumped by 5 and by 9 s.

**How it showed.** Pongs were behind by the length of the jump. A busy page pings only every 10 s, so it showed time that lots did not have.

**Cause.** A gateway carries the ledgers' time forward on its monotonic clock, which stops in a suspend. It answered the waiting pings before a
fresh beat came.

**Fix.** For 0.9 s after its wall clock gains on the monotonic one, a lane holds its pongs. A held pong is still stamped between the ping's
departure and its own arrival, so the client's bounds stay true.

**Cost.** Pongs are up to 0.9 s late after a suspend or a step of the clock. A gateway that has heard no ledger since the jump
answers no ping until it has, so its clients look elsewhere. The first fix had let it tell its slow time.

**Test.** `SuspendsTest`. No machine was really suspended.

**Rejected.** Adding the jump to the time would make one gateway's wrong wall clock end countdowns early.
