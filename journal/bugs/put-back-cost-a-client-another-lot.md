# Putting a lot back cost a client her bid on another

**Found by** two separately run tests, of the rules and of the pages.

**How it showed.** Lot 2 was opened by mistake and put back, with Ada leading. Her either/or bid on lot 1 was then dropped, and she bought nothing. A limit did the same.

**Cause.** A lead on a waiting lot counted like one on the block.

**Fix.** [The lead rests](../a-bidders-standing.md#a-lot-that-is-put-back) until its lot opens again.

**Cost.** If the leader has bought another by then, the opening makes a new lot, as a strike does. A program must go on with the lot that the answer names, and the tester's script, which bid on the old one, is refused as `closed`. A lot that 0.7.0 put back goes on using its leader's limit.

**Tests.** `TwinTest`, which fails with this fix taken out, and `StandingsTest.theUnderbidderBuysALotThatWasPutBackIfItsLeaderHasBoughtAnother`.
