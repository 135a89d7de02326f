# The console said "No bids yet" of a lot that had a buyer

**Found by** a separately run test of the pages.

**How it showed.** A lot was passed with no bids, and sold afterwards. The console showed its price, and no buyer.

**Cause.** It looked for a buyer only if the lot had a bid.

**Fix.** It also looks at the adjustments.

**Test.** "the console names the buyer of a lot that was sold afterwards with no bids", in `clients/web/e2e/confirmations.js`.
