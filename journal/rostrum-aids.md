# The rostrum's aids

**Problem.** A house could not offer lots out of number order, split bids without setting each ask, say why a sale was paused, or book a telephone bidder.
No screen told an internet bid from the room's, and the auctioneer had none. None of this may make a plain bid, or a state that goes to every page, cost more.

## The leader's channel

| Option | Verdict |
|---|---|
| In the lot's state, as first planned | The stream's update is seven numbers, and any other change sends the whole state as JSON. In a live sale the channel changes with nearly every bid |
| An eighth number in the update | Every page pays for what three screens need, and clients of 0.6.0 must still read it |
| In the lot's entry | Chosen. The console read that at each version already. The room display now does, up to four times a second |

The source that the charges keep looked ready to use, but it is that of the leader's latest bid. A leader in the room who raised their maximum online would have changed it with no new version,
and a raise is secret. So the lot keeps the source of the bid that *took* the lead. The public sees a commission as the room's, since "on the book" says that there may be more.

## The step

It is logged as the ask that it gives, with one more field. So the list of a lot's moves, putting back, the strike dialog and readers of the feed needed no new case.
It changes the one function that goes from a price to the next, and leaves valid bids alone. With every amount valid, as in a table of steps, a maximum could win by a penny.

A strike replays steps in their places. One that was set over the wrong price is left out if it would raise the ask: after 190,000 is typed for 19,000 and a step of 5,000 follows, the next hand must not come back at 23,000.

## The running order

| Option | Verdict |
|---|---|
| A place in each lot's entry | The first lot needs an index, moving one lot may rewrite many, and a half-imported order would show |
| Ranges, in the sale's terms | Small for "1 to 20, 45, the rest", but a shuffled sale would go to every page |
| One row that names up to 2,000 lots | Chosen. It is replaced whole, and pages are sent only its version |

The ledger follows re-offers and leaves out closed lots as it answers, so the console, the bidder's page and the notifier have no such logic.
Without an order the next lot follows the current one. With one it is the first that is left, or an order that is saved in mid-sale would be skipped.

## Messages and calls

A message travels with the sale's edition, which pages and broadcasters follow already. On a phone it is in the tray, so it cannot move the bid button under a finger.

A lot's calls are a row of their own, which has only ids and callers. The number is in the bidder's record, so an erasure clears one field, and blanks a booking's stored answer as it does a registration's.
The first version let a file of calls bring an erased number back, which no other file can.

## Figures

From `ONLY='Running|Rostrum' bench/features 100 20000`, once each, with the cluster, Chromium and the driver on four cores of a busy machine, and no prepared cache.

| | 100 lots, ms | 20,000 lots, ms | Slowest bid meanwhile in another sale, ms |
|---|---|---|---|
| Import, replace and read an order of 100 or 2,000 | 46, 10, 7 | 63, 17, 17 | 21 |
| Import 500 calls, and list them | 56, 61 | 50, 341 | 32 |
| Book one, or set a step | 11, 7 | 7, 5 | 9 |
| A message, until the room shows it | 57 | 29 | 10 |
| A bid, until two screens name its channel | 367 | 101 | 13 |
| Open the auctioneer's screen, with its next lots | 625 | 1,717 | 49 |

The screen's time grows because it waits for the catalogue's pages, and the first lot to be offered was the last by number. The list of calls reads every lot.

The large run found what no small test had: the gateway gave the order its usual page limit of 100, so the staff page would have saved a long one back cut short.
