# A bid that waited was charged more than its bidder had confirmed

**Found by** a separately run test of the pages' fixes.

**How it showed.** A bidder confirmed £124.00 while her gateway was frozen. Staff raised the premium, the bid landed afterwards, and she owed £140.00.

**Cause.** A bid named no terms, so it took those in force when it was applied.

**Fix.** Two parts, both in format 3, since a bid can wait on either side of a gateway's read.

- A bid takes the charges in force when a gateway read it, if those are cheaper at the hammer. The log already had that time. This covers every client.
- The page sends the total that it showed, and a bid that would come to more is refused as `charges_changed`.

**Cost.** One sum, and a few bytes of log, for a bid that names a total. A bidder whose bid is refused must bid again.
A program that names no total is not covered for time on its own network or in a frozen gateway's socket. The Java client shows no total, and names none.

**Tests.** `ChargesAtTheBidTest`, `BiddingApiTest`, and the browser's "a bid that waits is not charged more than was confirmed".

**Wrong turn.** The first fix chose the cheaper terms at the bid's maximum, though with tiers the others can be cheaper at the hammer. It also
used the lot's present tax code. A second test found both. The choice now waits for the close, and a lot keeps its last change of code, dated
by the commit if an import made it. A bid that crosses two such changes is refused, so that the lot's record stays bounded.

**What remains.** A bid with no total that is delayed before any gateway reads it; `ChargesAtTheBidTest` has it as an expected failure.
A total is compared at the maximum, so for such a delay it does not catch new tiers that are dearer only at a lower price.

**Rejected.**

| Option | Why not |
|---|---|
| The bid names the sale's edition | A lot's tax code can change too, and editions start again after a restore. A total needs no history |
| A member of the body, or a parameter | Gateways of 0.3.0 refuse both, so a new page's bids would fail through old gateways. They ignore a header, but [a page cannot send them a new one](page-could-not-bid-through-old-gateway.md) |
| A field that waits for format 3, like the others | Every page's bid would get 503 until the last ledger was upgraded. Older formats ignore it on every replica alike |
