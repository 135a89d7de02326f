# The Java client on a thin link gave old prices with no warning

**Found by** comparing it with [the pages](backlog-showed-old-prices.md), and then shown on a real cluster.

**How it showed.** At 16 kbit/s, on a lot with 25 bids a second, a `LotStream` fell 140 versions behind. It never called `stale`, which is meant to say when the last state may be out of date.

**Cause.** Any message counted as a sign of life, and a busy stream was pinged only every 10 s.

**Fix.** It pings every 2 s. From when a ping is 2 s old until one is answered sooner than that, `stale` follows every state. Then the last state is repeated. The connection is kept.
In the same run, the warning came when prices were about 3 s old.

**Cost.** A busy stream pings five times as often as before.

**Test.** `LotStreamTest.statesBehindABacklogAreStaleUntilAPongIsPrompt`.
