# A sale waits briefly for a gateway that has no lease

**Found by** the simulator and the outside checker. The losses had been listed as limits: [the bidder who stays](leases.md#the-bidder-who-stays), and [the gateway that is just back](bugs/gateway-that-looks-dead.md).

**How it showed.** A gateway lagged by 0.5 s and had lost its lease, or was back from a stall or a cut. A bid that it read 110 to 800 ms before an end got `closed`, though the owner heard from that gateway within a second.

**Cause.** A lease was all or nothing. The proof that no fix exists showed only that closes cannot also be on time.

## The fix

Every watermark names the sales in which its lane has had a bidder's request or watch in the last 10 s. An end or a hammer in those sales waits up to 1.3 s for each of that gateway's lanes, lease or no lease (`Stragglers`).
A lane that has fallen silent is taken at its last word for 10 s. When it is heard again, the bids that it turned away meanwhile earn one short gap.

| Choice | Why |
|---|---|
| 1.3 s | A new owner takes 1.5 s without finality for an outage, and a late bid or a hammer gets 503 after 1.8 s |
| Only the sales in use | A sick gateway with no bidders must still delay nothing |
| One gap for each expiry, and none after a revocation | Probation bounds the expiries. A gap for every refusal would let one gateway keep a lot open for ever, as in 0.4.0 |
| Nothing is logged | Followers get the same list, so a new owner knows it |
| Other sales do not wait | At first they did, until [ends became final by sale](finality-by-sale.md) |

**A wrong guess.** I expected hammers in other sales to be untouched. In 2 of 240 simulated evenings they took up to 1 s: a late bid waited at the owner for the delayed end, and so held its healthy lane's watermark.
A watermark now names the sales of its unanswered bids, and a hammer waits only for its own.

## The price

With a quarter of all bids sent to the sick gateway throughout, closes in those sales were up to 1.32 s late at p99, in 11 of the 20 sicknesses, where all had been within 0.3 s.
The aims of the simulator and the drills were raised to 1.6 s for that, which [hid a bug](strict-closing-checks.md).
After a gateway dies, its bidders' sales close 1.3 s late for up to 10 s.

In return `IN_TIME` excuses less. It no longer excuses a stall, a cut or a lost lease if the gateway had lately passed on a bid in the sale, and had a way to the shard from the lost bid until 1.3 s after the end.
Sicknesses that can outlast the wait are still excused: refusing bids, lagging by 3 s, and losing 20% of packets or more.

## What remains, and why

Each case has two runs that an owner cannot tell apart in time, and in one of them it must close.

| A bid can still lose if | The other run |
|---|---|
| Its gateway is not heard within 1.3 s of the end | The gateway is dead. Any bound has this case, and with none no lot closes after a death |
| It is the sale's first request in 10 s at a gateway with no lease, or a guest's first | That gateway has no bidder. Waiting would make every close in the cluster late for as long as any gateway is sick |
| A gateway with no lease keeps refusing it | The gateway refuses for ever, and its bidders never move. The bidder had a 503 and `Reconnect` |

**Tests.** `LostLeaseTest.anEndWaitsForALaneWithNoLeaseWhoseBiddersUseItsSale` and the two after it, two cases of `FinalEndTest` on gateways that wake or return, and two of `LiveHammerTest`.
The tests with "KnownToLose" in their names pin what remains.
