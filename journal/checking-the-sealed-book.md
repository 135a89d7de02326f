# Checking the sealed book, charges, conditions and notices

**Problem.** Each had its own tests, but few mixed them with the older features on real processes. A separately run test did, at `cb147c98`, with scripts that are not kept.
It used three ledgers and two gateways on five cores of a busy machine, and ran each case once.

| Tried | Found |
|---|---|
| A full book beside an empty one: 17 public and rival's reads with their ETags, a search, the stream, and a rival's refusals. Then a viewer's reads, after a re-offer and a withdrawal | No difference, and no amount |
| The owner killed just after an opening of 12,000 bids was sent, twice, and once after their re-offer, with a cancellation racing it | Each was answered within 0.7 s. Every bid was played once, the price was right, and a reader saw no state in between |
| A sealed lot put back, struck, re-offered, ended and imported again | As the rules say. No file brought back a cancelled bid |
| A cancelled, barred, declined or erased bidder, a seller, and limits, at the opening | As the rules say |
| Quotes, corrected paddles and adjustments among three buyer classes, and a rise after a sealed bid | Settlements and invoices matched a separate calculation to the penny, and the receiver's balances matched the invoices |
| Conditions replaced, emptied and restored under a standing maximum | As the rules say |
| 300 results through a mail server that hung up, then answered 451 and 530, with a gateway and then the notifier killed | All arrived. 13 were repeated, under their old ids |
| 20 requests, most of them new, at each stage of an upgrade from 0.6.0 | No new command took effect early. Each got 503 `upgrading` from a new gateway |

## A cancelled win was never taken back

Ada was told that she had won. Staff cancelled the sale and at once offered the lot again with its bids, and she heard nothing more, even when Ben bought it.
The notifier dropped every result of a lot whose bids had been carried, since those have no result yet, and hers had not been carried. It now makes an exception for whoever it last told of a win.

## Mended later

- **A file of bidders with a buyer class got its 503 only after 10.6 s** from a ledger of 0.6.0. Its first step has no rows and was accepted, and the import retried the next as it would in an outage.
  Merely not retrying would have left the begun import in the way of the sale's next one. So the first step now says that the rest needs format 6, and is itself refused.
- **`GET S/conditions` got 400** from such a ledger, as did attributes and public bids. The gateway looked for new fields in a query, and not at its kind. They now get 503 `upgrading`.
- **The book showed the earlier of two equal bids as leading,** though a later "plus one" wins at the opening. It now reads the equal bids, by the opening's own test of who may step, but only on a lot that has had such a bid.
  Filing those bids first would have cost no reads, but changes the order of play, and so the price.

## Left open

- Conditions may have 100,000 characters, but a body only 256 KiB, so a text in a script of three bytes a character gets 413 sooner.

Not tried: the pages, text messages, reminders in a timed sale, and any of this in a retired or restored sale.

## Three checks that were changed after they failed

| Check | Was the old one wrong? | Is the new one strict? |
|---|---|---|
| `IN_TIME` at [a gateway that had yet to open its port](loosened-checks.md#a-gateway-that-had-yet-to-open-its-port) | Yes. A real one waits up to 3 s for links and 3 s more for leases | Nearly. It notices that all leases are held only when a request comes. So a gateway that gains them and loses one within its first 3 s, with no request in between, is excused though its port would be open. It should look as each lease is granted |
| The 503 of a sale that is being revived | Yes. That answer is `outcome_unknown`, which promise 5 allows, and not a final one | Yes, by the promises, since the retry must still be answered. It could also require that all the sale's lots had closed |
| `notices come` | Yes. A stream cannot hear how a lead ended before its receipt has said that it led | It is now. It counted from the leading receipt that was asked for first, which a slow answer could put seconds after the first to arrive |
