# Any viewer could read live maximums

**Found by** a separate review. The rules said so openly, but a temporary hand with the lowest role could tell a friend how far to push a lot.

**Where they showed.** We first thought of a lot's history and a bidder's bids. Reading every answer's fields found more:

- A registration's `committed` is the maximum itself for a bidder who leads one lot. Invoices hold the registration too.
- `maximum_cut` and `cut_to` give what is left of a maximum.
- A client may make a bid's key from its amount.
- A void lot is closed, but its maximums say what the same people will pay for the re-offer.

**Fix.** `Maximums` takes these out of a query's answer in one place, on the ledger, so a gateway of 0.4.0 cannot show them either.
Streams, lots' entries and the export never held one. Queries are not logged, so no rule format is involved.

Showing viewers a `committed` at present prices would have kept the field. It needs every lot that each bidder leads, for up to
1,000 bidders a page, on the thread that applies bids. So the field is left out until the sale's last lot has closed.

A later review noted that a limit tells what is left of a maximum that was cut to it. So a bidder's limit is now left out for as long as `committed` is, in the sale's history and the feeds too.
Hiding the cut itself would not do, since the gap in the history's sequence would give it away.

The sale's default limit is public, and [needed a fix of its own](cut-told-a-maximum.md).

**Test.** `MaximumsApiTest` searches the answer of every `GET` route of a sale, so it covers routes that are added later.
