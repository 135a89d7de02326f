# Reopening a lot told its buyer that they had been outbid

**Found by** a separately run test of the pages in Chromium.

**How it showed.** A floor bid had no paddle, the hammer named one, and the clerk reopened the lot. That bidder's page said "You have been outbid", though nobody had bid.

**Cause.** Reopening takes the paddle back. The page took any lead for a bid of the bidder's own, and its end for a higher bid.

**First fix.** A lead that showed only under a hammer is forgotten when it ends. The page then says nothing of where they stand, as after a reload.

That left the stream sending `outbid`, and the Java client passing it on or making its own from the standing. On the page, a bidder who had an earlier, beaten bid on the lot was still shown as outbid.

**Tried, and undone.** The gateway held the notice back while the lot had no named leader and no more bids than at the hammer. A separately run test then showed a beaten bidder, whom the hammer had named by a slip,
left on `leading`. The gateway cannot tell a slip from the true bidder, and a false `leading` stops someone from bidding, which is worse. A right answer needs a new kind of notice.

**Fix.** From format 4 a lot lists the bidders whose paddle a reopening has taken back since its last bid, the latest 16. Their notices and standings have `"reason":"reopened"`. The type stays
`outbid`, so released clients still stop showing a lead. The page says that the lot was reopened, and its guess is gone.

**Rejected.** A count of reopenings in the watched view. It means something only beside an earlier count, which a new connection lacks, and it would mislabel a bidder who was really outbid
just before the hammer. One name in place of a list forgets the first paddle if a second is taken back too.

**Tests.** `NamedPaddleTest.gatewaysAreToldWhomAReopeningTookItFromUntilTheNextBid`, `StreamNoticeTest.onlyAPaddleThatReopeningTakesBackIsGivenThatReason`,
`LotStreamLeadTest.saysThatReopeningTookAPaddleBackBetweenConnections`, `clients/web/test/board.test.js`, and the browser's "a paddle that a reopening takes back is told why".
