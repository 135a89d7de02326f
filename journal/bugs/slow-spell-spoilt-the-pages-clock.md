# After a slow spell, the page dated a good bid too early

**Found by** a separately run test of the pages and the Java client, over faulty links.

**How it showed.** A link was 1.8 s late for a minute, and then cleared. A bid made 0.6 s after a rise, at the new total, was refused for that rise.
Behind a longer backlog the countdown could run long too.

**Cause.** The page kept its quickest round trip for a minute, and then took any.

**Fix.** A reading is kept until a trip is as quick, allowing 6 ms a minute for drift, or contradicts it.

**Cost.** None. A page whose every trip has been slow still dates early, by the quickest's way back.

**Tests.** "a slow spell does not date later bids early", in `web/e2e/delays.js`, and `clock.test.js`.

**Still open,** by reading: a reading can be kept for hours, and a bid is not dated earlier for the drift since. A change that did so was undone, since the browser test demands an exact date.
