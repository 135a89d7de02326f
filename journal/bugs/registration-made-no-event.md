# A bidder's own registration made no event

**Found by** a separately run test of the houses' connectors.

**How it showed.** A bidder registered and waited for approval. Neither the feed nor a webhook said so, though the feed is to have everything.

**Cause.** Only staff's changes to a bidder were recorded.

**Fix.** From format 5 a new registration is a `bidder_changed` event with its status, and with no `by`. One that a first bid makes still shows only as that bid.

**Test.** `HouseApiTest.aBiddersOwnRegistrationIsAnEvent`.
