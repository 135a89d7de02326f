# A bid that met a provider's new key was refused with no time back

**Found by.** A separately run test of the clients.

**How it showed.** The provider began to sign with a new key. A bid 0.7 s before the end got `keys_unavailable`, and its
retry `closed`.

**Cause.** The token was refused before the router saw the bid.

**Fix.** `KeyWait` keeps the bid, over HTTP or a stream, until its token can be judged. `Intake` keeps its date and holds the
watermark meanwhile. That delays closes and moves no end. Counting the refusal as a gap would let a forged token extend lots.

**Cost.** Anyone with a forged token of a configured provider can make closes up to 2.3 s late, though no bid is taken in
that time. If the provider is down, the 503 comes after 2.3 s and still gives nothing back: nothing tells that bidder from a
forger.

**Test.** `GatewayTest.bidsWaitForTheKeysThatCanCheckTheirToken`, and the two cases in `WatermarksTest` about bids that are
put aside.

**Why both cannot be had.** While the provider is down, a token under its new key and one under a forger's are the same to Gavel. If the first keeps the lot
open until it can be judged, so does the second, for the whole outage. Any bound on that loses the true bidder in a longer outage. With the provider up, a
true bid in the last moment needs the close to wait for a fetch, so a forged one gets that wait too. Ending the wait at the first fetch that lacks the key
would cut it to about 1 s, but lose bidders whose provider publishes a key a moment late. A late close takes no bid and changes no winner, so it is the lesser harm.
`provider_down_loses_bid.py` and `forged_token_delays_close.py` in `testing/known-issues/` show the two.
