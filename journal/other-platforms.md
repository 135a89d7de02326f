# Other platforms' bids

**Problem.** A house that keeps a marketplace had to enter its bids as a stand-in paddle's. That paddle could not outbid itself, pooled every lot on one invoice, and paid the room's charges.
The marketplace needed a clerk's token, which reads every maximum.

## A platform's bid

| Option | Verdict |
|---|---|
| A new `BidSource` | A logged command cannot gain an enum value, and a charge in the terms lists sources |
| A bidder's own bid, under a token for each of its users | The platform would have to register people whom it names only afterwards |
| A new command | It would need its own place in the dating of bids, in open ends and in imports |
| A client's bid, whose actor names the platform | Chosen. That already counts from when it is read. Its source is `FLOOR` with a code beside it, so a strike never makes a maximum of it |

The key's role includes no other, and the ledger sees it as anonymous. So every route and query that knows nothing of platforms treats it as the public.

## Whose bidder

The first plan stored a platform in each bidder's record and in each settlement. A recovery rebuilds a buyer from the books, which have only an id, and compares settlements whole.
So the id says it: `platform:CODE:paddle:N` or `platform:CODE:buyer:ID`. Nothing more is stored, and the webhook's `platform` is worked out from the buyer.
So a gateway refuses an identity provider's token whose subject is such an id, since its users may choose their own.

Charges go by the buyer and not by the bid, since a clerk who hears a platform's bid over a speaker takes it as a hand's and learns the paddle at the hammer.

## Results

A row names a buyer and must agree with the price. An ordinary adjustment would have charged the new buyer by the terms at the close, which may be dearer than those of the bid, so the amounts are copied.
Rows stand alone and repeat harmlessly, which lets a gateway send 100 to an entry with no staging. On an idle machine, 500 took 164 to 243 ms and held another sale for 33 to 37 ms.

**What went wrong.** The command first listed its lots as an adjustment does. The shared step that numbers staff's writes takes every listed lot to exist, so a row with an unknown lot threw inside the state machine,
which stops a ledger. A test of a long file found it. The rule now numbers only the lots that it changes.

Of 61 variants of a results file as people save them, none was misread. Two ordinary ones are refused with their cause: a price as an exponent, and a column with an unknown heading.
