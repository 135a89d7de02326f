# A page on a thin link showed old prices with no warning

**Found by** a separately run test of the pages and the Java client, over faulty links.

**How it showed.** At 32 kbit/s, on a lot with 25 bids a second, prices kept arriving, each more than 5 s old. No banner showed.

**Cause.** Any message counted as a sign of life, and a busy stream was pinged only every 10 s, for the clock.

**Fix.** A page pings every 2 s, busy or not. A pong waits in the same queue as prices, so while a ping is unanswered for 2 s the page warns. It keeps
the connection: the link is at fault, and under overload a move would be a stampede.

**Cost.** A busy page now pings as often as a quiet one: five times as often as before.

**What remains.** The prices are marked, but no sooner.

**Tests.** "prices that arrive behind a backlog are marked", in `clients/web/e2e/delays.js`, and `stream.test.js`, where a test that demanded the rarer pings was replaced.
