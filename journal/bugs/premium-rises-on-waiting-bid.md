# A bid that waited was charged more than its bidder had confirmed

**Found by** a separately run test of the pages' fixes.

**How it showed.** A bidder confirmed £124.00 while her gateway was frozen. Staff raised the premium, the bid landed afterwards, and she owed £140.00.

**Cause.** A bid named no terms, so it took those in force when it was applied.

**Fix.** Three parts, all in format 3, since a bid can wait on either side of a gateway's read.

- A bid takes the charges in force when a gateway read it, if those are cheaper at the hammer. The log already had that time. This covers every client.
- The page sends the total that it showed, and a bid that would come to more is refused as `charges_changed`.
- The page and the Java client [say when the bid was made](bid-dates-lost-good-bids.md). If any rate up to its amount rose between then and
  the read, it is refused. The total alone had missed the Java client, which shows none, and tiers that are dearer only below a maximum.

**Cost.** A few bytes of log for each bid, and one sum if it names a total. A bidder whose bid is refused must bid again.

**Tests.** `ChargesAtTheBidTest`, `BiddingApiTest`, `SavedBidTest`, and the browser's "a bid that waits is not charged more than was confirmed"
and "a maximum that waits is not charged more at a lower price".

**Wrong turn.** The first fix chose the cheaper terms at the bid's maximum, though with tiers the others can be cheaper at the hammer. It also
used the lot's present tax code. A second test found both. The choice now waits for the close, and a lot keeps its last change of code, dated
by the commit if an import made it. A bid that crosses two such changes is refused, so that the lot's record stays bounded.

**Since changed.** The clients now [name the sale's edition](../bids-bound-to-what-was-seen.md) in place of a date.

**What remains.** A bid that names neither, and is delayed before any gateway reads it.
Gavel then gets the same bytes at the same moment as from a bid made after the rise, so it must treat both alike. Charging both the old terms means that no
rise ever applies, since a delay has no bound. Refusing both breaks every program written for 0.3.0. So it is now the stated rule.

**Rejected.**

| Option | Why not |
|---|---|
| Charge a dated bid the terms of its date | Anyone could claim the cheapest terms that the sale ever had. A date can only refuse its own bid |
| The sender's own clock, or only the age of a retry | A fast clock hides a rise, and a slow one refuses good bids. An age misses the first attempt's wait in a frozen gateway's socket |
| Compare totals at each tier's edge | Rounding can still make a price between two edges a penny dearer. If no rate is higher, no total is |
| The bid names the sale's edition | A lot's tax code can change too, and editions start again after a restore. A total needs no history |
| A member of the body, or a parameter | Gateways of 0.3.0 refuse both, so a new page's bids would fail through old gateways. They ignore a header, but [a page cannot send them a new one](page-could-not-bid-through-old-gateway.md) |
| A field that waits for format 3, like the others | Every page's bid would get 503 until the last ledger was upgraded. Older formats ignore it on every replica alike |
