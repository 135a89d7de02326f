# On a slow link that had just opened, a bid sent after the end won

**Found by** reading [the fix for slow links](late-bid-wins-behind-slow-link.md), which left this out.

**How it showed.** On real processes of 0.4.0, a ledger's messages took 150 ms to reach one gateway, whose link was reset 0.15 to 0.7 s before a lot's end.
Another gateway stalled for 0.4 s, so the end was not final at once. A bid sent 80 ms after the end bought the lot, in nine tries of nine.

**Cause.** A lane ignored the upper bound on a node's clock until it had five echoes, in case the first had all met one pause. Until then it gave the earliest date as exact.

**Fix.** Any echo is a true bound, however loose, so the first one counts. Before it, the lane marks the bid's span as incomplete. The owner has by then
timed a round trip itself, from its beat to the watermark that precedes the bid, and widens the span by that. In the same nine tries the end moved by 2.1 to 2.3 s.

**Cost.** On a new link, a bid within one round trip of the end can extend its lot.

**Tests.** `WrongClocksTest.aLateBidOnASlowLinkThatHasJustOpenedMovesTheEnd`, both of whose cases failed before.

**Wrong turn.** The first version ended such a span at the bid's arrival, which needs no new field. But a bid that has waited in its lane for a new link then
spans the whole wait, and `InTimeTest.aLinkThatIsLostAndReplacedMovesNoEnd` saw an end move by 2.3 s for nothing.
