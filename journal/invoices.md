# Invoices in short reads

**Problem.** The list of invoices had pages, but a page of 1,000 was gathered in one turn of the owner's loop, and one
invoice had no bound at all. `experiments/large-import/invoices` sells 10,000 lots to 10,000 buyers, and 10,000 more to
one dealer, and reads both while a client bids back to back.

Its first version found nothing: the slowest bid took 16 ms. The bids went to another sale, which the directory had
given to another node, and only an owner serves reads. They now go to the sale being read.

One run each, on four cores of a machine at a load of about 60, so the figures are rough:

| | Before: time, slowest bid | After |
|---|---|---|
| 10,000 invoices, 1,000 to a page | 0.82 s, 111 ms | 0.94 s, 26 ms |
| One invoice of 10,000 lines | 0.24 s, 156 ms | 0.64 s, 28 ms |

Neither reached a size limit.

**Choice.** Paging an invoice's lines in the interface would have made existing programs read a short total without any
error. So the ledger answers with at most 100 lines, and the gateway joins its reads into the same answers as before. The
limit is a field of the query, so a gateway that does not know to join gets whole invoices.

A long invoice is no longer one moment's view: a lot that closes or is adjusted during the read may be in it or not. Its
totals are always the sum of its lines.

The staff page drew every invoice at once. It now draws 100, and fetches the rest when asked to show or print them.

## A reference that stays

The page made a reference from the sale and the buyer's present paddle. When staff changed paddles after a sale, one buyer's reference passed to another, while the export kept the old paddle.

| Option | Verdict |
|---|---|
| The bidder's id, or their place in the order of registration | Every reference that 0.6.0 printed would change |
| The paddle in their first settlement | It changes those of buyers whose paddle changed under 0.6.0, and two buyers can share it |
| Refuse to change a buyer's paddle | Paddles are lost and mistyped during sales |
| **The paddle, frozen when a buyer gives it up** | Chosen. The upgrade changes nothing, and no close does more work |

A paddle that is given out after that may be the frozen one, so its holder's reference gains their number, as in `spring/12-57`. An index of frozen paddles would spare most of those suffixes, at a read for each registration.
The export now has the present paddle, as the invoice does, with the name and the reference. That costs results one look at the buyer for each sold lot, which was not timed.
