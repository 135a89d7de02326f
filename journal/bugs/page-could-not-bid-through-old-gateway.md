# In a rolling upgrade a new page could not bid through an old gateway

**Found by** a separately run test of the fixes, before release.

**How it showed.** A page's gateway stopped, and it moved to a peer of version 0.3.0. Prices were live, but a bid stayed at "Sending your bid".

**Cause.** The page had begun to send `Max-Total`. The old gateway's preflight does not list that header, so the browser never sent the bid.
"Old gateways ignore a header" had been checked by reading, and held only for a page's own origin.

**Fix.** The page sends the total as a parameter of `Accept`, which needs no leave, and which old gateways do not read.

**Cost.** The total has two spellings. A bid with an `Accept` header costs one short search.

**Tests.** `outbox.test.js` pins a bid's headers, and `BiddingApiTest` reads both spellings.
