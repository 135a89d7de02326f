# A long strike cut a maximum on another lot

**Found by** a separately run test of the fixes to long strikes.

**How it showed.** Ada has a limit, once led lot 1, and leads lot 2 with a maximum. While 3,000 bids on lot 1 are replayed, Ben, who has no limit, bids on lot 2. Her maximum is cut for good, and he leads. Just before or after the replay he would be outbid.

**Cause.** Part-way through, the replay counts lot 1 against Ada. A bid waited if the strike could use the limit of its bidder or of the lot's leader, but an earlier check let every bidder with no limit through.

**Fix.** That check now applies only to a strike from before format 5, which must replay as it did.

**Cost.** Such a bid waits for the strike.

**Test.** `LongStrikeTest.aBidWithNoLimitWaitsIfTheStrikeMayUseTheLeaders`.
