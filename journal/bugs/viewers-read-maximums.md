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

**What remains.** A sale's default limit is among its public terms, so a viewer can guess at a maximum that was cut to that. Everyone knows that such a bidder cannot pass the limit; the cut adds that she has reached it.
These ways to hide that were thought through, and none was built:

| Way | Why it fails |
|---|---|
| Withhold the default limit | A viewer can register as a bidder, and is then told it as their own |
| Leave the cut out of a viewer's history and feed | The gap in the sequence shows it, and nothing else leaves a gap |
| Show it as some other event | It shares its millisecond with the bid that caused it |
| Record it only once it has no secret left | Clerks and the house's webhooks would hear of it too late to tell the bidder |

A fix needs a history for viewers that is numbered apart, or none of a lot that is still on offer.

**Test.** `MaximumsApiTest` searches the answer of every `GET` route of a sale, so it covers routes that are added later.
