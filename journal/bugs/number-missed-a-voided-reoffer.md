# A lot's own number was refused

**Found by** a separately run test of the pages.

**How it showed.** After a strike and then a void, every screen called the lot 1. The console's G and the Book's form refused that number as closed.

**Cause.** Each followed a lot to its re-offer only if the bids were carried, but other re-offers keep the number too.

**Fix.** One function serves both, and follows for as long as the number stays. **Cost:** one more read for a void lot.

**Test.** "a lot's number reaches it after a strike and a void", in `clients/web/e2e/corrections.js`.
