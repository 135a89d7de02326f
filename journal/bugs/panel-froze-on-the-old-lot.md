# The panel froze on the old lot while the next was fetched

**Found by** a separately run test of the bidder's page.

**How it showed.** For 8 s it said "On the block, You are leading" of a void lot. With an unknown lot in the address it never
recovered.

**Cause.** Drawing returned early without an entry, and requests stayed on a frozen gateway that the stream had left.

**Fix.** The panel says that it is loading the lot, or that there is none. Requests follow the stream to its gateway.

**Cost.** None.

**Tests.** In the browser, "the panel shows no other lot while its own is fetched".
