# A stranger could keep a gateway's closes late

**Found by** a review, and long listed as a limit.

**How it showed.** A bid whose token named an unknown key held its shard's closes for 2.3 s. Such bids in 17 invented sales held every shard.

**Cause.** The bid may be a true one under a provider's new key, so ends wait for it. Nothing limited that wait to the bid's sale.

**Fix.** [Only the bid's own sale waits](../finality-by-sale.md). A sale that does not exist holds nothing once that is known, and one that does takes none of the watermark's 16 places.

**A failed attempt.** A sender whose token came to nothing held no end for five minutes. That [lost true bids](forger-lost-a-neighbours-bid.md), and was taken out.

**What remains.** A forger can make each close of the sales that he names up to 2.3 s late. He cannot move an end. Until the keys have been fetched, his bid is byte for byte one that a true bidder
could have sent, from the same address and after the same history. So either the close waits or that bidder loses.

**Tests.** `KeyWaitApiTest`, which also pins what remains.
