# Why each exception to promise 7 is left

Most arguments have one form: two runs give a process the same inputs, and in one of them a lot must close. Rows that say *tried* also have [a fix that was built, and failed](attempts-on-the-limits.md).

| Exception | Why it stays | Pinned by |
|---|---|---|
| A gateway is cut off for long | [It looks dead](stragglers.md#what-remains-and-why) | `FinalEndTest`, the simulator's `WayInTest` |
| Its links are reset while it is on probation for a crash | [It looks like one that has crashed again](bugs/restarted-gateway-taken-for-dead.md), and waiting for those [made closes late](bugs/closes-waited-for-dead-runs.md) | `LaneLinksTest` |
| A gateway with no lease refuses a bid, or delays it by over 1.3 s | [Any bound has such a case](stragglers.md#what-remains-and-why), and with none one gateway stops every close | `LostLeaseTest` |
| A sale's first request at such a gateway, or at a guest | [The owner has heard nothing of it](stragglers.md#what-remains-and-why). Both were tried | `LostLeaseTest`, `GuestTest` |
| The bidder's own network is slow, or they are over a rate limit | A bid that comes late looks like one that was sent late. And anyone can exceed a limit, so time for that would keep a lot open at will | |
| More input follows a bid in a short stall | [The kernel keeps one time](bugs/short-stall-dated-bids-late.md), so the bid looks like a late one. Off Linux it gives none. Tried | `WatermarksTest` |
| A bid is behind its sender's backlog | [A stranger's flood looks the same](bugs/waiting-bids-lost-their-turn.md) | `BusyLaneTest`, the gateway's `BidDatesTest` |
| A provider is down, and has a new key | A forged token names an unknown key too. Time for one is time for the other, for as long as the provider is down | `KeyWaitApiTest` |
| A balancer sends nobody | [So does a quiet sale](bugs/lots-closed-behind-a-dead-balancer.md) | The gateway's `WayInTest` |
| A client goes round a balancer whose address is not given | [It looks like one that came through](bugs/staff-page-round-a-dead-balancer.md) | The gateway's `WayInTest` |
| A clock is slewed while its link slows as fast | [It looks like a queue towards the gateway](bugs/slewed-clock-misdated-bids.md), and doubting those moved ends for late bids | `NodeClockTest` |
| The last 100 ms | Two machines know each other's time only to within a round trip, so some margin is needed | `OpenTimeLimitsTest` |
| A retry comes over 2 s after a 503 | Until it comes, its bidder looks like one who has gone | `OpenTimeLimitsTest` |
| Most clocks are wrong alike | Every node reads what it would if they were right, at another time. With a replica down, one wrong clock of the two that are left looks the same as if the other were wrong, unless gateways outvote it | `OpenTimeLimitsTest` |

These cost time, and lose no bid:

| Delay | Why it stays |
|---|---|
| A forged token holds its sale's closes for up to 2.3 s | Until the keys have been fetched it may be a true one with a new key, whose bid would be lost |
| A flood at a gateway without TLS holds closes | Any connection that has not been accepted may hold a bid |
| Ledgers start with fast clocks, and are then corrected | While they are most of the clocks that have been heard, this is the case above. Afterwards stamps cannot go back, since receipts bear them. Waiting for every gateway before the first stamp would help only where the gateways outvote the ledgers, and would slow every restart. It was not built |
| [A sale gets time that it was not owed](bugs/outage-moved-lots-not-due.md), soon after an upgrade | To know better, a gap must read every overdue lot. Tried |
| A gateway that keeps refusing moves ends by about 20 s | Its bidders are owed their retries and their grace. Tried |
| A sick guest delays every sale of its shard | It may hold a first bid in any of them. Tried |
