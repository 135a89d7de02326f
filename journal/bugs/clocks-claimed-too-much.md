# The clients' clocks were wrong after a step or a sleep, and did not say so

**Found by** separately run tests of the clients and of the bidder's page.

**How it showed.** Java's `uncertainty()` was zero before the first pong, and milliseconds while `now()` was ten minutes out.
After a sleep of 30 s the page counted down time that was not there, for up to 10 s.

**Cause.** Each carried its offset on one local clock, and pinged a busy stream only every 10 s.

**Fix.** Both compare the wall clock with the stopwatch, and ping at once when they part. Until the pong, Java adds the jump to
its uncertainty, and the page shows no countdown.

**Cost.** None.

**Tests.** `ServerClockTest`; stream.test.js; in the browser, "a countdown is not trusted after a sleep".

**What did not work.** Moving Java to the stopwatch would only have traded a step for a sleep. From inside, the two look alike.
