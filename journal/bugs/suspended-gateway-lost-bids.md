# A briefly suspended gateway lost bids that came in time

**Found by** a separately run test of the real programs, which stopped a gateway and its monotonic clock for 1.2 s, as pausing a virtual machine does.

**How it showed.** A bid that came 0.8 s before the end lay unread, got `closed`, and moved no end. With the clock running through the same stop, the end moved and the bid won.

**Cause.** A lane timed its [unread input](../unread-input.md) only by the monotonic clock, so it saw no stall. A pause of under 1.5 s expires no lease either.

**Fix.** A jump of the wall clock against the monotonic one, of over 100 ms, is a stall of that length, up to 2 s. The span that dates its bids is widened at both ends, since the lane may or may not have heard a ledger's clock since it woke.

**Cost.** A forward step of a gateway's wall clock looks the same. It delays closes by about 150 ms, and moves an end only if a bid comes just after that end in that time. A machine whose wall clock stops too is [noticed by the ledgers' clocks](suspended-gateway-took-late-bid.md).

**Tests.** `WatermarksTest.aSuspendThatStopsTheLanesClockIsAStall`.
