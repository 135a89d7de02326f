# Streams that did not read filled a gateway's heap

**Found by** a separately run stress test.

**How it showed.** 200 streams that repeated `watch` and `unwatch` without reading took a gateway from 217 MB to 2.2 GB in 42 s.

**Cause.** An ended watch, and its feed, stayed on its screen's list of due watches until the next write, and a full socket is
never written.

**Fix.** When a watch starts and that list is over twice as long as the screen's watches, the ended ones are dropped from it.

**Cost.** None for a client that reads.

**Tests.** `ScreenTest`.

**What did not work.** Unlinking at each end needs a second pointer in every watch, which the sweep would have to keep up.
