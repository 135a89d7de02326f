# A cancelled buyer won the same goods by a sealed bid

**Found by** a separately run test.

**How it showed.** Ada bought an unreached lot in an after-sale and did not pay. Its re-offer carried her sealed 500, and she bought again.

**Cause.** Only the replay of placed bids knew the former buyers.

**Fix.** `Standings.formerBuyers` serves placed and held bids alike. It also lists the paddle that a platform's cancelled buyer stood for. A bid that a closed lot still holds can now be cancelled, since a re-offer could carry it.

**Cost.** None seen.

**Tests.** `TwinTest`, which fails with this fix taken out.
