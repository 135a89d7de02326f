# An after-sale ignored a bid that was still sealed

**Found by** a separately run test.

**How it showed.** Ada's sealed online bid was at 20%. In the after-sale she paid a later 25% and no online fee.

**Cause.** A record with no placed amount was taken for no bid.

**Fix.** `Standings.latest` gives the later of her placed and held bids. That covers a waiting bid that lapsed too.

**Cost.** None seen.

**Tests.** `TwinTest`, which fails with this fix taken out.
