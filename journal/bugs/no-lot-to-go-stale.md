# A page with no open lot did not notice a cut-off gateway

**Found by** reading the fix for [clients that stayed on such a gateway](clients-stayed-on-a-cut-off-gateway.md).

**How it showed.** On a timed sale with no lots, or only closed ones, the page would miss new lots and adjustments with no warning.

**Cause.** It watched only the sale's editions, which get no `stale`.

**Fix.** A stream that has editions and no lot watches the current lot. When it looks for another gateway, `no_lot` is as good an answer as a state.

**Cost.** One watch for each such page.

**Test.** stream.test.js, "a page with no lot to watch".

**Rejected.** A `stale` for editions would name no lot, which released clients take for the current lot's.
