# A refused watch left a frozen price and "You are leading", with no warning

**Found by** a separately run test of the bidder's page.

**How it showed.** On a full lane 33 of a page's watches got `overloaded`. It showed £100 and a running clock after another had
bid £500. The Java client ignored such errors too, and after `no_such_lot` a second `watch` sent nothing.

**Cause.** The clients acted only on a few errors. The page also asked for the lot on show last, behind the 16 watches that a
stream is assured.

**Fix.** In both clients a watch refused for room is stale, and is asked for again with a growing wait. The page lists the lot on
show and the bidder's own first, and `Stream` gives up later lots to make room for those. In JavaScript a watch with no answer for
2 s is stale too. Java forgets a watch that can never work.

**Cost.** A full lane is asked again by each page that it refused, at most every 8 to 16 s once the wait has grown.

**Tests.** stream.test.js; two cases in `LotStreamTest`; in the browser, "a refused watch is marked".
