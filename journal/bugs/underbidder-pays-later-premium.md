# An underbidder who is given a lot pays a premium that rose after their bid

**Fixed in format 4,** where [each bid keeps its own charges](../bids-bound-to-what-was-seen.md).

**Found by** a separately run test of the pages, by reading, and then shown on real processes.

**How it showed.** Ann bid £100 at a premium of 10%. It rose to 30%, and Bob won. Staff adjusted the lot to Ann at £100, and she owed £130. The bidder's page says of a rise that no bid already made will cost more.

**Cause.** A lot kept [the terms of its leading bid](premium-rises-on-waiting-bid.md) alone, and every adjustment was charged by the terms of the close.

**Left open in 0.4.0.** These were weighed against the code, and none was built.

| Option | Why not |
|---|---|
| Look up the buyer's last bid in the lot's history | It reads a history of any length inside one command. A lot also keeps only its last change of tax code, so an older bid's code would be a guess |
| Store the terms with each bidder's own bid | Bids already stored lack them, and every bid's record changes |
| Refuse the adjustment | The lot could not be given to its real buyer at all |

The first two give one lot two sets of terms. After a recovery an adjustment needs one set that explains both the close and the last adjustment, so such a lot's price could never be adjusted again.
Any of them also needs a logged switch, since adjustments already stored in format 3 must replay as they were.

**Fix.** The second option after all. A bid stores nothing until the charges change, and an older bid gets the cheapest of its time. After a recovery staff can give an adjustment's premium and tax.

**Test.** `ChargesAtTheBidTest.anUnderbidderWhoIsGivenTheLotPaysTheChargesOfTheirOwnBid`.
