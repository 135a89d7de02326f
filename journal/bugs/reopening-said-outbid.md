# Reopening a lot told its buyer that they had been outbid

**Found by** a separately run test of the pages in Chromium.

**How it showed.** A floor bid had no paddle, the hammer named one, and the clerk reopened the lot. That bidder's page said "You have been outbid", though nobody had bid.

**Cause.** Reopening takes the paddle back. The page took any lead for a bid of the bidder's own, and its end for a higher bid.

**Fix.** A lead that showed only under a hammer is forgotten when it ends. The page then says nothing of where they stand, as after a reload.

**What remains.** The stream still sends `outbid`, which means only that a lead has ended, and the Java client passes it on. A bidder who had an earlier, beaten bid on the lot is still shown as outbid.

**Test.** "a paddle that only a hammer named has not been outbid when the lot is reopened", in `web/test/board.test.js`.
