# After a gateway's suspend, a bid that was 700 ms late bought the lot

**Found by** a separately run test of the core, which stopped a gateway and both its clocks for 0.9 s, and dropped its incoming packets.

**How it showed.** A bid that was sent just after the gateway woke got a receipt and won. The end did not move, so the leader could not answer.

**Cause.** A lane [noticed a suspend](suspended-gateway-lost-bids.md) only by a jump of its wall clock. Until the next heartbeat it dated bids as if no time had passed.

**Fix.** A heartbeat whose clock is later than the last echo allows, even under a slew, shows a suspend too. The lane treats it as a stall, so that bids which lay unread get spans.
It also has the sales kept open whose bids it has dated since the last echoed watermark. That is in time, because an end becomes final only by the lane's answer to such a heartbeat.

**Cost.** The late bid still counts, but its rivals get 2 s. An end can also move for a timely bid from just before the suspend. Dating a bid costs one more write to a small map.

**Tests.** `SuspendedClocksTest`, and `WatermarksTest.aSuspendThatOnlyTheLedgersClocksShowIsOneStall`.

**Rejected on paper.** Having the owner doubt a date from a lane that it has not heard lately. When the bid arrives, nothing tells it from a timely one on a slow link, so each of those would move an end.

**What remains.** A suspend that is shorter than about 100 ms plus the delay towards the ledgers is not seen. [Looking harder for one](../attempts-on-the-limits.md#a-very-short-suspend) moved ends at a gateway that was only busy.
