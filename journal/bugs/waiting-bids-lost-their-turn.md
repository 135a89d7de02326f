# Three kinds of bid lost while they waited in a gateway

**Found by** separately run tests of earlier fixes. Each had been listed as a limit.

**How it showed.** These were read in time, dated at their turn, and refused as `closed`:

- A file of bids that waited over 2.3 s behind other files. One that got 503 for want of room, or that was long, earned no time for its retry.
- A bid that was pipelined behind any write but a bid or a registration, and a clerk's bid behind anything.
- The first bid of a stream that had sent over 64 messages before it signed in, at a busy lane.

**Cause.** A sender can choose how long each of these waits, and so could keep a lot open if the wait were given back. [Two](pipelined-bid-outlasted-its-hold.md) [earlier](waiting-file-sickens-gateway.md) fixes had allowed that, and were cut back to protect nobody.
The question that was not asked is whether the sender gains anything that they lack already.

**Fix.**

- A sale's own clerks can pause it, so their work may keep it open. `StaffHold` covers a file, a clerk's pipelined bid, and any bid behind a clerk's write.
  The bid keeps its date and holds closes for 2.3 s. If it waits longer or gets 503, the watermark names its sale as kept open, which earns short gaps and counts as no sickness. Another house's clerk loses the hold after one round trip.
- A bid cannot depend on a write with no good token, or on a watch list, so it goes ahead of those.
- A talkative stream is ranked last only while over 8 KiB of its input waits. Strangers gain nothing, since their HTTP requests have always had the higher rank.

**Cost.** While one house's imports fill a gateway, another's file keeps its own sale's lots and hammers waiting. Strangers who ping one message at a time now share the time of other arrivals.

**A wrong turn.** At first a hold that was over went on holding the watermark. The simulator showed the lane losing its lease for that.

**What remains, and why no fix exists.** A bid behind more than 16 requests or 16 KiB of its sender's own, or behind 8 KiB on a stream that has not signed in, has not been decoded.
The gateway cannot tell that backlog from one with no bid in it, and anyone can keep one full for ever. So waiting for it would let a stranger stop every close, and reading on would take unbounded memory.
A bid behind one that waits for a provider's keys waits too, and is dated at its turn, since the first may be a forger's.

**Tests.** `WaitingBidFileTest`, the gateway's `BidDatesTest`, `BusyLaneTest.aWatcherWhoHasSentMuchBeforeSigningInHoldsTheEndToo` and `ClientBidInTimeTest.aLongWaitAtTheGatewayKeepsTheLotOpenAndCostsNoLease`.
