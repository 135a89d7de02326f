# A lot that was offered again without its bids left "My bids"

**Found by** a separately run test of the bidder's page.

**How it showed.** A passed or withdrawn lot was offered again without its bids. It could vanish from an open page's "My bids" until a reload, and a panel that showed it never said that it was on offer again.

**Cause.** Either lot may be heard of first, so the page took a re-offer that keeps the old number to have carried the bids. But every re-offer of a closed lot keeps its number.
And the page never read the old lot again: nobody watches a closed lot, and the edition names only the new one.

**Fix.** That guess is made only while the old lot is not known to have closed, and the old lot's own state overrules it. A page that reads a re-offer of a closed lot reads that lot again.

**Cost.** One read, on pages that know the old lot. Naming it in the edition would also reach a page that has not listed that far, but would change how a command applies.

**Tests.** "a re-offer that keeps the lot's number but not its bids does not take its place", and the browser's "a lot that is offered again without its bids stays among a bidder's own".
