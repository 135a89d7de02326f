# Approval for the whole house sent no notice

**Found by** reading. A separately run review and a separately run test named the three smaller faults below.

**How it showed.** A bidder who was waiting in a sale was not told.

**Cause.** That approval is in the house's history, and is no event of any sale.

**Fix.** The notifier reads that history every 2 s, and tells the bidder once for each unfinished sale in which they wait. The two feeds have no common order, so it remembers each approval for a registration that it reads later. A decline stands.
Making an event in each sale was the other way. It needs a new format, and a search of all the house's sales for each approval.

| Also | Fix |
|---|---|
| A waiting either/or bid that the price had passed was dropped with no notice | It is told as `outbid`, as a sealed bid is |
| With new `--data`, an adjustment mailed "Not won" to every old underbidder | An adjustment concerns only those who have been the buyer |
| The outbox kept deleted sales' bidders | It forgets them with the sale |

**Cost.** One read of the directory every 2 s for each notifier, and the whole history at a start.

**Tests.** `NoticesTest`, and `NotifyIT.aWaitingBidderHearsThatTheHouseHasApprovedThem`.
