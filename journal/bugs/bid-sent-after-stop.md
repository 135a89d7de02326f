# A bid was first sent after Stop, and won

**Found by** a separately run test of the pages in Chromium.

**How it showed.** Both gateways stalled, and the bidder pressed Stop. The page said that the bid was no longer being sent. 3 s later a gateway woke, and the browser sent it the bid.

**Cause.** Stop changed only later attempts. An open one can wait in the browser, behind its preflight.

**Fix.** Abandoning a bid, for whatever reason, aborts its open attempts. The next one asks what became of it.

**Cost.** A receipt that was on its way comes by that further request. A copy that had left the browser can still be placed, and the page then says so.

**Test.** "abandoning a bid cancels the attempts that the browser may not have sent yet", in `clients/web/test/outbox.test.js`.
