# Ends become final sale by sale

**Found by** a separately run test of the fix for [bids that wait in a gateway](bugs/waiting-bids-lost-their-turn.md).

**How it showed.** One house's clerk pipelined a telephone bid behind some reads, and did not read the answers. Another house's closes in the same shard were all 2 s late, and its hammers took 3.9 s. Version 0.5.0 had no such delay.
A forged token did the same, and so did a sale that [waited for a sick gateway](stragglers.md).

**Cause.** A shard had one time up to which its ends were final. Each new way to protect a bid held that time back, and so gave somebody a way to delay everyone.

**Fix.** A watermark dates the oldest unanswered bid of each sale. An entry may list the sales that are behind the shard's time, each with its own, and every rule that asks whether an end is final names the sale (`SaleTimes`).
A gap or a recovery's pause copies the list, so a sale that was still waiting gets its time back from where it stood. A new owner starts from the same list.

| Choice | Why |
|---|---|
| Sales part only when one's end would wait for another's bids | Some bid is always unanswered in a storm. Listing its sale in every entry would cost bytes, and change where each failover's gap begins |
| Once they part, every sale with an older bid at a leased lane is listed, due or not | An entry that has yet to be applied may bring its end forward |
| A sale that is behind comes last in a batch of closes | Its timer is always the oldest, so its import would fill every batch |
| No end becomes final while a gap is being logged | The gap's start is fixed when it is proposed |
| Only from format 5 | A replica of 0.5.0 would ignore the list, and close the waiting lot |

**Not chosen.** The finder suggested moving the clerk's ends after 100 ms in place of the wait. That moves an end for every small delay, and does nothing about forgers or sick gateways.

**A wrong guess.** An earlier entry rejected this design because it "would change every rule that reads it". That was about a dozen lines.

**Mistakes on the way.** The simulator's ninth seed crashed on a recovery that names a sale which does not exist. And the owner used to ask for watermarks only for the shard's first end, which a waiting sale would have kept hidden behind its own.

**Cost.** A watermark carries a time for each sale with unanswered bids. It was [timed with other fixes](cost-of-0.6.0.md).

**What remains.** A lane that lags as a whole, or has input that it has not decoded, may hold a bid in any sale, so all wait for it while it has a lease.
That holds for a guest too, since [narrowing its lease loses bids](attempts-on-the-limits.md#a-sick-guest-delays-every-sale-of-its-shard).

**Tests.** `SalesApartTest`, and `LiveHammerTest.aHammerDoesNotWaitForAnotherSalesHeldBid`.
