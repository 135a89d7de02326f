# Binding a bid to what its bidder saw

**Problem.** A separate review traced four wrong answers to one cause: consent was inferred from clocks, was kept only for the leader, and
did not cover the goods.

| What a user saw | How it was known |
|---|---|
| [An underbidder who was given the lot paid a later premium](bugs/underbidder-pays-later-premium.md): £130 for a bid of £100 at 10% | An expected failure, and real processes |
| A renumbered catalogue turned a bid on "Ming vase" into one on "Worn rug", and its dry run named no change | Real processes |
| [A delayed bid with no date paid a rise](bugs/premium-rises-on-waiting-bid.md), and a client has no date until it has heard the time | An expected failure |
| [A good bid just after a rise was refused](bugs/slow-link-dated-bids-late.md), since its date had to err early | 5 times in 10, on an overloaded machine |

**Decision.** All of it is in format 4.

- A bid may name the sale's [edition](editions.md). Each change to the charges, a tax code or a title stores the edition that it began beside its
  time. `Consent` answers one question, whether the bid came before a change, by the edition if both have one and otherwise by the time.
- Each accepted bid keeps the number of its charges, in its event and in the bidder's own record of it.
- A lot that has bids takes a new title only with `same_goods`.

The page no longer dates bids. The server
still takes dates, because the Java client and released pages send them and stored logs hold them. The page still sends its total, which guards it during an upgrade.

**Cost.** By arithmetic, not measured: three or four bytes of log for a bid that names an edition, against nine for a date. An accepted bid stores
nothing more until the sale's charges first change, and then three bytes twice. A bid on the present charges reads nothing more from the store.

**Older formats.** In a one-off check, a build of 0.4.0 and this one applied the same 90,000 random commands to shards in formats 2 and 3: bids with editions and dates,
changes of premium, tax code and title, hammers, reopenings and adjustments. Every answer, view and stored byte was the same.

## Options

Only the chosen ones were built.

| Option | Why not |
|---|---|
| Refuse unless the edition is the present one | Every new lot and adjustment raises it, so good bids would be lost all through an import |
| Charge a bid by the edition that it names | Anyone could name the cheapest |
| No rise applies to a lot that has a bid | It would guard bids that name nothing too. But a house could then not correct its premium for later bidders |
| Let `same_goods` spare the bids on their way | It covers a whole file, lots without bids included, whose goods may really have changed |
| A dry run passes without `same_goods`, and lists the title | A dry run promises the real answer. Its refusal quotes both titles |
| The Java client fills in the last edition that it has heard | It cannot know what the program showed. A remembered edition would refuse an old program's every bid after one rise, and one from the stream lags, which brings back the false refusals |
| Mark every new bid as having its charges | It would add bytes to every bid. A stored 0 instead stands for any charges that have no edition, and a sale begun in format 4 has only one such |

So a Java program that makes a bid from a sale's id, as the guide of 0.4.0 did, names no edition. The plan was to delete the client's dates, and with them up to nine requests for the time
at each start. That left such a bid with no guard, though that guide promised one and the program still compiled. Sending only the bid's age was tried next. In a test on real processes, a proxy held one attempt
for 0.4 s while the premium rose from 10% to 30%:

| Client | Refused as `charges_changed` |
|---|---|
| 0.4.0 | 3 of 3 |
| With the age alone | 0 of 3 |
| With the date and the age, as in 0.4.0 (chosen) | 3 of 3 |

The Java client therefore dates every bid, and adds the edition if it has one. The date also guards a bid during an upgrade, while editions are ignored.

## Wrong guesses

- An earlier entry rejected editions because they "start again after a restore". They have since been lifted by the epoch, so one that a restore may have
  lost can be told, and is refused.
- The first plan compared the named edition with the charges at the gateway's read. That time can err early, so a bid that had seen a cut could seem to have
  crossed a rise. A bid that has seen a change cannot have been read before it, so the edition now corrects the time.
- Changes before a sale's first lot were not recorded, since no bid could be on its way. But a client can hold an edition from then. They are now recorded, with no time.
- "The cheaper of the bid's and the close's" would have given a winner of format 2 a cut that came after the close, since that format recorded no changes. A close
  that charged more than its winning bid's supposed terms shows that they are not the real ones.
- The page's confirmation said that the entry had been corrected, but kept the old title as its heading, so a second press bought goods that the dialog had never named.

## A separate attempt to break it

A script that was written apart from the fix ran three ledgers and a gateway, with a sale of 3,000 lots. Twelve bidders read the sale and a lot, waited up to 0.8 s, and
bid with that edition, over HTTP or a stream. Meanwhile staff saved a random premium 109 times, and tried 167 swaps of two lots, 76 changes of tax code and 38 renumberings of
most of the catalogue. Each ledger was killed once. It ran once, and found nothing.

| Check | Result |
|---|---|
| An accepted bid's lot has the title that its bidder read | All 1,466 |
| A bid is refused as changed only if the edition has moved | All 390 |
| A bidder who is given the lot pays at most the rates that they read | All 320 adjustments |
| A retry with any edition gets the first answer, after every ledger and the gateway were killed | All 2,142 |

## What remains

A bid that names nothing accepts what is in force when it is read: Gavel gets the same bytes at the same moment as from a bid made after the change.
A change that was logged before the step to format 4 has no edition, and is judged by times alone. Only the title stands for the goods, so two lots of one title
can still swap descriptions.

**Tests.** `ConsentTest`, `ChargesAtTheBidTest`, `ChargesTwinTest`, `BiddingApiTest`, `SavedBidTest`, and the browser's "a bid never buys a lot under a title that its
bidder has not seen".

## How exact the Java client's dates are

This matters for a bid that names no edition, and for any bid until an upgrade from 0.4.0 is complete. Each attempt carries the bid's age, and also its date once the client has heard the server's time. Just after an answer about its sale, it carries the date alone.

A date is never late, and [never before the time on an answer that the client has had](bugs/java-bid-dated-before-what-it-read.md). Otherwise it is early by the time that the quickest answer took to come back, plus 6 ms for each minute since.
A bid that is made that soon after a change is refused too, and must be placed again.

Until the client has had an answer since it started or woke, a bid has only its age. That misses a change while the attempt itself is held up.
A bid that was saved by an earlier process is aged by the wall clock.
