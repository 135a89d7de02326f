# Reopening a lot told its buyer that they had been outbid

**Found by** a separately run test of the pages in Chromium.

**How it showed.** A floor bid had no paddle, the hammer named one, and the clerk reopened the lot. That bidder's page said "You have been outbid", though nobody had bid.

**Cause.** Reopening takes the paddle back. The page took any lead for a bid of the bidder's own, and its end for a higher bid.

**Fix.** A lead that showed only under a hammer is forgotten when it ends. The page then says nothing of where they stand, as after a reload.

The gateway also sent `outbid`, which the Java client passed on. It now holds that notice back while the lot has no named leader and no more bids than at the hammer.

**Cost.** A client that reads no standings, and whose paddle was named by a slip, last heard `leading` until the next bid, hammer or close.

**What remains.** If the Java client reconnects or signs in again between the hammer and the next bid, it makes its own `outbid` from the standing, which does not say why a lead ended. `LotStreamTest.callsAPaddleOutbidThatReopeningTookBackBetweenConnections` pins that. On the page, a bidder who had an earlier, beaten bid on the lot is still shown as outbid.

**Test.** "a paddle that only a hammer named has not been outbid when the lot is reopened", in `web/test/board.test.js`, and the tests of a paddle in `StreamNoticeTest`.
