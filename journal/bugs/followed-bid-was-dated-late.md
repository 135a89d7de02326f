# A bid that a ping followed in a short stall was dated late

**Found by** the outside checker, which [lost ten bids so](../checking-0.7.0.md#tracing).

**How it showed.** A gateway or broadcaster is stopped from 240 ms before an end until 150 ms after it. A bid is sent 200 ms early, and a ping 130 ms late. On real processes, six of six such bids got `closed`.

**Cause.** [The kernel keeps one time for each connection](short-stall-dated-bids-late.md), and that was the ping's.

**Fix.** If the lane stood still for 200 ms or more, a bid that was read together with more input may be from any time in that pause. Such a date [earns a gap](../../docs/timing.md#closing-on-time) if an end lies within it. All six bids then counted.
A broadcaster knows what follows each frame. A gateway dates its input before it decrypts it, so it asks only whether the read was more than one record.

**Not chosen.** [Doubting every bid](../attempts-on-the-limits.md#a-bid-that-more-input-follows-in-a-short-stall) moved 183 ends. Doubting a followed bid whenever the lane lags would let a late bidder with a ping move a storm's end again and again, until the lane lost its lease.

**Cost.** A late bid with a ping can move an end by 2 s, if its lane stands still across that end. Each read of a stream costs a look at its first bytes.

**Tests.** `WatermarksTest.aBidThatMoreInputFollowedInAShortStallMayBeFromAllOfIt`. The test after it pins what remains, which is a lane that runs 100 to 500 ms behind and never stands still.
