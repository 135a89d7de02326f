# A long strike held up all of its sale's closes

**Found by** reading, when [strikes were cut into steps](../striking-a-bid.md).

**How it showed.** While a lot's bids were carried over, which takes about a second for 30,000, no other lot of the sale closed.

**Cause.** Only the new lot had to wait, but the simplest way to hold it was to hold the sale.

**Fix.** Each step first closes the lots that are due, in order, until it meets one that must wait:

| The lot | Why it waits |
|---|---|
| Is the re-offer, or in its closing group | Bids that wait for the strike may extend it |
| Is led by someone who has a limit, and a bid that is being carried | The close would free some of that limit half-way through |
| Any, once a command of staff or a bid on another lot is waiting | That may have come in time. The sale notes it until the strike ends |

The last row is the one that is easy to miss. Without it, a bid that waits only because its bidder has a limit would find its lot closed.

**Bidders with limits.** At first every such bidder's bid waited, and so held all closes. In a sale with a default limit, that was everybody.
Now it waits only if its bidder, or the lot's leader, has both a limit and a bid that is being carried.

**What remains, and why.** Those bids and lots still wait for the strike, and settlements still follow the void's. Whether such a bid fits its limit can turn on the last bid that is carried,
so no earlier answer is right in both cases. `aBidWhoseLimitTheStrikeMayUseStillWaits` has the pair. Judging the bid as if it came before the strike would change bids that are already placed, and the replay
would have to start again for each. Staff's commands all wait, which is more than this proves.

**Cost.** None outside a strike. It holds from format 5.

**Test.** `LongStrikeTest.anotherLotClosesUnlessTheStrikeOrWhatWaitsForItCouldTell`.
