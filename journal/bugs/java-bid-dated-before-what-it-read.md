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

**The first case is not mended.** The header is the gateway's estimate from heartbeats, and can be a little behind the entry that it answers. A separately run test on a busy machine saved a premium and bid at once:
10 and 20 of 150 bids were refused, and 1 and 0 with a read between. The owner would have to send its own time with each answer.

**What no date can mend.** A program that learns of a change in some other way, and bids within a one-way trip of it, cannot be told from one that bid just before the change: the client's messages are the same,
with the delays divided differently between out and back. That bid is refused, which charges nobody. A client that has had no answer since it started or woke has no date.
[Waiting for one lost last-second bids](bid-dates-lost-good-bids.md). A bid that is made from a `Sale` has neither limit.

**Tests.** `SavedBidTest.aBidIsDatedNoEarlierThanAnyAnswerBeforeIt`, the client's `BidDatesTest`, and `BiddingApiTest.anAnswerAboutASaleBearsItsTime`.
Two tests demanded that such a bid have only its age. They now demand the same age, and the date.
