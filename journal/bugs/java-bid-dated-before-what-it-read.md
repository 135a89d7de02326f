# The Java client dated a bid before terms that it had read, or not at all

**Found by** reading.

**How it showed.** It concerns a bid that names no edition.

| Case | Result |
|---|---|
| A program read or saved a new premium, and bid at once | The date erred early, so the bid could be refused as `charges_changed` |
| It read the sale and bid before the time had been heard | The bid had no date. Held up on its way, it paid a rise that came after it |
| The device slept between a bid and its retry, or the bid was saved by an earlier process | The same |

**Cause.** The time came only from questions in the background, which had no order with the answers that the program acted on. A reading from before a sleep was thrown away.

**Fix.** Every successful answer about a sale, but a bid's, has the header `Server-Time`. The client takes that in before it returns the answer. So a bid is dated, and no earlier than the time on any answer before it.
The last reading from before a sleep is kept for the bids made then. A bid with no reading of its own is dated by the present one, less its age. No bid waits for the time.

**Cost.** 28 bytes on those answers.

**That did not mend the first case.** A separately run test on a busy machine saved a premium and bid at once, and 10 and 20 of 150 bids were refused. Three things could put the date before the change:

| Cause | Fix |
|---|---|
| The header was the gateway's estimate from heartbeats, which lags by a heartbeat's delay | The owner's reply has the stamp of its last entry, and the gateway's time for the sale is never before that |
| The client kept one reading for all sales and gateways, and any answer from a slower clock replaced it | For 10 s, a sale's own answers date its bids (`SaleTimes`) |
| The ledger takes the earlier of the date and the gateway's read less the age, and the read errs early too | Such a bid is sent with no age, since its date is certain |

On real processes and a busy machine, a program changed the premium or a title and bid at once, 600 times. In three alternated pairs of runs, 53, 22 and 25 bids were refused as changed before these fixes, and none after.
The stamp adds eight bytes to a reply, but nothing to bids' answers, which go in batches.

**What no date can mend.** A program that learns of a change in some other way, and bids within a one-way trip of it, cannot be told from one that bid just before the change: the client's messages are the same,
with the delays divided differently between out and back. That bid is refused, which charges nobody. A client that has had no answer since it started or woke has no date, and no fix exists for that.
Nothing in its message depends on the server, so a bid that was made before a rise and held up is the same as one that was made after it, on a device whose clock is slow by that much. The first must be refused and the second taken.
Only a round trip tells them apart, whether the client asks first or the ledger sends the bid back, and [that lost last-second bids](bid-dates-lost-good-bids.md). A bid that is made from a `Sale` has neither limit.

**Tests.** `CommandRoutingTest.aSalesTimeIsNeverBeforeThatOfAnAnswer`, `SavedBidTest.anotherSalesSlowerClockDoesNotDateABidBeforeItsOwnSalesAnswer`, `SavedBidTest.aBidIsDatedNoEarlierThanAnyAnswerBeforeIt`, the client's `BidDatesTest`, and `BiddingApiTest.anAnswerAboutASaleBearsItsTime`.
Two tests demanded that such a bid have only its age. They now demand the same age, and the date.
