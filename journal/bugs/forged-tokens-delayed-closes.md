# A stranger could keep a gateway's closes late

**Found by** a review, and long listed as a limit.

**How it showed.** A bid whose token named an unknown key held its shard's closes for 2.3 s. Such bids in 17 invented sales held every shard, and one address could keep that up for ever.

**Cause.** The bid may be a true one under a provider's new key, so ends wait for it. Nothing limited that wait to the bid's sale, or asked whether the sender's last had been true.

**Fix.** [Only the bid's own sale waits](../finality-by-sale.md). A sale that does not exist holds nothing once that is known, and one that does takes none of the watermark's 16 places.
A sender whose token did not turn out to be good holds no end for five minutes. Its bids still wait for the keys, and count from when those come.

**Cost.** A bidder with a new key loses the protection if they share an address with a forger, or their own last bid outlasted the provider's outage. That matters only until the gateway has the key.

**What remains.** Each new address can delay the sales that it names, once. Until the keys have been fetched, its bid is byte for byte one that a true bidder could have sent. So either the end waits or that bidder loses.

**Tests.** `KeyWaitApiTest`, which also pins what remains.
