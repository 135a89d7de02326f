# Dating a bid lost good bids

**Found by** a separately run test of the fix for [a premium that rises on a waiting bid](premium-rises-on-waiting-bid.md). No release had it.

| How it showed in the Java client | Cause |
|---|---|
| After a second without a link or without ledgers, a bid was refused for a rise ten seconds before it was made | A client that had not heard the time dated its bid at the start of 1970 |
| With gateways of 0.3.0, one of them frozen, a bid made 450 ms before the end was refused as `closed` | The bid waited 700 ms for a time that those gateways never tell |
| A bid that was sent again after the device's clock was set back paid a premium that had risen meanwhile | The bid kept only the wall clock's reading, and a later offset was applied to it |

The page had the first mistake, before its first pong and after a sleep.

**Fix.** A bid keeps both the wall and the monotonic clock's readings. Each attempt sends its age as `Made-Ago`, which the ledger takes from the
time of the gateway's read. `Made-At` is sent only if the time was heard with no sleep or step between that and the bid, and errs late.
The time is asked in the background, after a bid. A page that does not know the time sends no date; it still sends its total.
The page's date stays early by up to a round trip, since it cannot have shown terms newer than that.

**Cost.** A header, and a few bytes of log. The Java client no longer catches a rise within a one-way trip and some drift after the bid.
With an age alone it misses a rise while that attempt is held up, or while the device sleeps: the open part of the older bug.
If the clock is set between saving a bid and sending it from a new process, the age is wrong by that much.

**Tests.** `BidDatesTest`, `SavedBidTest`, `ChargesAtTheBidTest`, `BiddingApiTest` and the page's `clock.test.js`.
A test that demanded the date of 1970 was replaced, since it demanded the bug.

**Wrong turn.** "If in doubt, too early" looked safe, because a refusal costs no money. But it is final, and near the end it costs the lot.

| Rejected | Why |
|---|---|
| An age alone | It misses an attempt's wait in a frozen gateway's socket |
| The greater of the two clocks' ages | It would cover a sleep, but a clock that is set forward looks the same, and would refuse a good bid |

**Since changed.** Erring late [had its own bug](slow-link-dated-bids-late.md). A date now errs early by a measured bound, and the time is first asked before any bid.
From 0.5.0 the clients [name the sale's edition](../bids-bound-to-what-was-seen.md), and their dating is gone with its tests.
