# Reopening a lot told its buyer that they had been outbid

**Found by** a separately run test of the pages in Chromium.

**How it showed.** A floor bid had no paddle, the hammer named one, and the clerk reopened the lot. That bidder's page said "You have been outbid", though nobody had bid.

**Cause.** Reopening takes the paddle back. The page took any lead for a bid of the bidder's own, and its end for a higher bid.

**Fix.** A lead that showed only under a hammer is forgotten when it ends. The page then says nothing of where they stand, as after a reload.

**Still open.** The stream sends `outbid`, and the Java client passes it on or makes its own from the standing. On the page, a bidder who had an earlier, beaten bid on the lot is still shown as outbid.

**Tried, and undone.** The gateway held the notice back while the lot had no named leader and no more bids than at the hammer. A separately run test then showed a beaten bidder, whom the hammer had named by a slip,
left on `leading`. The gateway cannot tell a slip from the true bidder, and a false `leading` stops someone from bidding, which is worse. A right answer needs a new kind of notice.

**Test.** "a paddle that only a hammer named has not been outbid when the lot is reopened", in `clients/web/test/board.test.js`. `StreamNoticeTest.aPaddleThatReopeningTakesBackIsCalledOutbid` and
`LotStreamTest.callsAPaddleOutbidThatReopeningTookBackBetweenConnections` pin what is left.
