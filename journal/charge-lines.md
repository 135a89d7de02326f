# Charges by lot, buyer and channel

**Problem.** A sale had one premium and a few tax codes. A resale royalty, a fee for bidding online, a minimum premium or an exempt buyer each took an adjustment for every lot,
and the total under the bid button was then wrong.

## One kind of charge

Each of those is tiers plus a flat part, between a minimum and a cap, from a threshold on. So there is one `Charge`, with three conditions: the lot, the bid's source and the buyer's class.
A lot's own premium is a charge that replaces the sale's.

| Option for choosing by lot | Verdict |
|---|---|
| Let a tax code list charges | No new field, column or cell. But a house would need a code for each mix of tax, royalty and crating |
| A list of codes on the lot | Chosen. A change to it counts as a change of tax code, so a bid on its way is guarded by what was there |

A threshold on a premium is refused. The total could then fall as the price rose, and "the most you would pay" would be untrue.

## Receivers that know no lines

The bundled receiver of 0.6.0 refuses a body unless `total` is `hammer + premium + tax`, and a house's own may well post just those three.

| Option | Verdict |
|---|---|
| A fourth sum, `fees` | Old receivers refuse the charge, or book too little |
| Count other charges in `premium`, and list `lines` beside it | Chosen. 0.6.0's own parser took a body from a real run, with the right total. It books a royalty as premium, which is the lesser wrong |

A sale without charges or classes has no lines, so its bodies are the same bytes as before. A recovery compares bookings without their lines, since an old receiver may have kept none.
It also took any premium over twice the hammer price for a damaged booking, which a crate for a cheap lot now is not.

## Whose terms

A closed lot keeps the charges that it could bear and the classes, and not the result for its winner. The first plan kept only the result, which would have handed one buyer's exemption to the next in an adjustment.
A bid keeps its source and its bidder's class, unless it is an ordinary buyer's online bid, which so stores nothing more. The close takes the cheapest of the terms and the class at the bid and now.

The cells that a file leaves behind are listed by reflection over a lot's fields, so a new field would have changed what format 5 stores. A sale keeps the new cells only if it has charges or classes.

The page works out its quote by itself, as it did before. It sends that total with the bid, so if the two ever disagree the bid is refused, and nobody is overcharged.
