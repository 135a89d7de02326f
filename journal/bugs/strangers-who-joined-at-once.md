# Strangers who all joined at once took a gateway's room for watches

**Found by** reading [the budget for clients' memory](strangers-filled-a-gateways-heap.md).

**How it showed.** Many streams with no token each watched lots that nobody else did, before any state had come. The states then overdrew the budget, and for some seconds a bidder's first watch got `overloaded`.

**Cause.** A lane closed only one stream every 50 ms, and its lots' states then stayed for 2 s in case it returned.

**Fix.** While the budget is overdrawn, no unused state is kept, and each tick closes strangers until it no longer is. It stops at those who watch half as much as the largest, or one lane could close all its onlookers
for what other lanes' streams hold. Streams with a token still go one at a time, and only if no stranger is left.

**Failed attempt.** Charging each new watch for a state in advance refused watches that there was room for, and `ClientMemoryTest` failed.

**Cost.** An overdrawn gateway sheds onlookers faster. A bidder can still be refused within one tick, but only if an eighth of the budget, 128 MiB by default, comes from the owners in those 50 ms.

**Test.** `ClientMemoryTest.strangersWhoAllJoinAtOnceAreSentAwayTogetherAndABidderHasRoom`. It replaces one that had feeds but no streams to close.

## The last tick

Once [the last quarter had shares](../free-accounts.md), a client with a token and few watches no longer needed to look at the whole budget. It is now judged by its share alone, so strangers' overdraft cannot refuse it. A page of more than 16 lots still gets only 16 in that tick.

I first built the estimate again, without having read the failed attempt above, and scaled three tests to fit it. It charged 7 KB for a lot that needs 2.5. It was taken out, and those tests are as they were.

**Test.** `ScreenTest.strangersWhoAllJoinAtOnceLeaveABiddersRoom`.
