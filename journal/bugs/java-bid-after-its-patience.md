# The Java client placed a bid long after its patience had run out

**Found by** a separately run test of the clients.

**How it showed.** With a patience of 2 s, a fresh copy was sent and placed after 12 s.

**Cause.** Whether a round was the last was decided before it began, so one more always followed the deadline.

**Fix.** The deadline is checked after each round and each wait, and bounds the copies of later rounds.

**Cost.** None. A call can still outlast its patience by the 10 s that an attempt under way may take.

**Tests.** `GavelClientTest.sendsNothingOncePatienceHasRunOut`.
