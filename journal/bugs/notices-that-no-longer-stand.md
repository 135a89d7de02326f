# Notices that no longer stand

**Found by** a separately run test, on real processes. Each showed in 2 runs of 2, and its control passed. **All three are open,** with no attempt and no test yet. The causes come from reading the code.

| How it showed | Cause | An untried fix |
|---|---|---|
| A vouch lost the re-offer that Ada had bought, and Ben then bought the lot. Both were left with "Won". When a lost close reopened a lot, its underbidder was not told | `Judge.result` drops the notice if the lot is missing, or if what was told was no win | Send `undecided` in both cases |
| A lot was withdrawn and offered again, and Ada bought it. After a mail server's deferral of 20 s, her last mail said "Not won" | The judge reads only the offering that the notice names | Drop a loss if its bidder has bought a later offering |
| Ben led with his only bid, which was struck. He was told nothing | `Follower.bid` needs a carried bid that displaces him, and his is never replayed | At a void that carries bids, queue `outbid` for the old leader |

The notifier's test of a strike was given a sound earlier bid in `2f223e67`, so it no longer covers the third.
