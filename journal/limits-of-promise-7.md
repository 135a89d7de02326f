# The limits of promise 7

## The exact conditions

[The manual](../docs/promises.md#bids-at-the-end-of-a-lot) states these as three assumptions.

A shard cannot tell a gateway that is cut off from a dead one, and lots must close after a gateway dies.
So a gateway that is silent, lags or keeps refusing bids delays the ends for some seconds, and then loses its lease.
After that, only the sales in which it has had a bidder's request or watch in the last 10 s [wait for it](stragglers.md), and for at most 1.3 s. A late bid there can lose in these cases:

- **A gateway has reached none of a shard's replicas, or only a minority, for over about 2 s.** Its bids get 503 within 0.25 s, and the lot can close before they are retried elsewhere, unless the cut ends within that wait. There is no wait if its links are reset within 10 s of a crash, before it has regained its lease.
  From 1.5 s on, which is 2 s before any lot closes without it, the gateway [warns its clients](../docs/timing.md#a-gateway-without-a-lease).
- **A gateway has no lease, and refuses the bid or takes longer than that wait to pass it on.** Its bids get 503 `outcome_unknown` at once, and no lot waits for their retries.
  Streams have been told to move by then, and every HTTP answer says so.
- **A bid is the sale's first request in 10 s at a gateway with no lease, where none of its bidders is watching.** Such a gateway may be just back from a long cut or stall. The bid counts only if it reaches the owner before the end is final.
- **A bid is the first that a gateway of another cell hears of the sale's bidders.** No lot waits for it until the owner has heard from that gateway, so a slow link can lose it in a lot's last second.
  This does not affect [steered](../docs/cells.md#steering) clients in a cluster without regions, or those that have lately read or watched the sale there with their token. From another region [a read with no token](bugs/far-readers-first-bid-was-refused.md) is enough.

The promise begins when a gateway reads the bid and can tell whose it is. These waits come before that:

- **The bidder's own network or [limits](../docs/limits.md#http).** No time is given back for a slow network, or for a rate limit.
- **More input follows a bid on its connection, while the gateway stalls for under 0.5 s.** The bid counts from when the last of it came. Longer stalls are given back. Off Linux, any bid in so short a stall counts from when it is read.
- **A bid is behind a [deep backlog](bugs/waiting-bids-lost-their-turn.md) of its sender's own.** That is about 16 requests, 8 KiB on a stream that has not signed in, or a request that awaits a provider's keys.
  The bid counts from when its turn comes, since anyone could otherwise hold lots open.
- **An identity provider is down, and a token has a key that the gateway has not fetched.** Such a token looks like a forged one, so the bid gets 503 `keys_unavailable` and the lot can close without it.
- **A balancer sends bidders to no gateway.** Gavel allows for one that is slow to notice a gateway's start or stop. Lots also stay open once a balancer has missed two [checks](../docs/deploying.md#the-load-balancer). No time is given back if it fails but is still checking, never checked,
  takes over 60 s to use a new gateway, or takes longer than the gateway's drain time to take back one that had failed `/readyz`. Without `--balancer`, a client that goes round it can pass for one that came through it.

Three more cases concern the end itself:

- **A bid is read less than 100 ms before the end.** It is in time only if it reaches the owner before the end is final, as it usually does.
  A bid from just after the end can count too, because its date can be early by its link's quickest round trip, up to 100 ms. On a [long link](distance.md) it is up to 100 ms more than the usual round trip, and as a rule half of that round trip.
- **A retry is slow.** After a 503, a lot is certain to stay open for only 2 s more. `Retry-After` is 1 s.
- **Clocks are wrong on several machines, or on one while a replica is down.** If most clocks [dispute the shard's time](../docs/timing.md#time), no timed lot closes until that is mended. Otherwise lots close by the shard's time, right or wrong.

## Why each is left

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

## When answers are right, but late

- **A machine has far more work than cores.** A failover can then take over 1 s, and an error over 3 s. An owner that is starved for longer than the election timeout loses its shards.
- **There is no gateway, or most are sick.** Timed lots stay open while no gateway takes clients, and while owners or most gateways keep failing. If most gateways lag, closes are late by as much.
- **A crowd keeps a gateway without TLS from accepting connections.** Any of those may hold a bid, so closes wait until they have been read.
  Ends move only if a signed-in bidder's connection was among them, or the gateway is so starved that it refuses bids or falls silent.
  A gateway that is over 3 s behind, or keeps moving ends, loses its lease if most others are sound.
- **Another sale in the shard is overloaded.** A quiet sale shares its owner, so its [receipts and closes are late](beside-an-overloaded-sale.md) too.
- **A sale's bidders stay on a sick gateway, or theirs died in the last 10 s.** Its closes and hammers are up to 1.3 s late. No other sale waits.
- **A gateway lags only now and then.** It keeps its lease, so a close or a hammer that meets such a moment waits for it.
- **A bid's forged token names an unknown key of an identity provider.** That sale's closes wait up to 2.3 s while the gateway looks for the key. A flood of them can move its ends by a few seconds when the provider does change its keys.
- **Disks are slow.** Answers and updates are late until the owner is [replaced](../docs/consensus.md#slow-disks), which takes about 1 s, or 1.3 s on an idle node. It is not replaced if a quorum would be as slow without it.
  Bids are still judged by when they were read. One in a lot's last 2 s that takes 0.5 s to commit extends the lot, but a shorter delay, or a watcher's own, does not.

## What the simulator excuses

No seed is excused by its number. `IN_TIME`, the check of promise 7, excuses a bid only if its gateway stalled, died, would not yet have opened its port, had been sick and without a lease for 2 s, alone could reach no ledger node, or was new to the sale's cell.
It also excuses [one open bug](bugs/gateway-that-looks-dead.md), and prints each seed that shows it. The faults left the gateway no way, even by a relay, to most of the shard's voters, for 2 s in which another gateway had one, and that had not been over for 1 s.
A gateway that had lately passed on a bid in the sale, and had a way to the shard from the lost bid until 1.3 s after the end, is excused only if it refused bids, lagged by 3 s or lost 20% of its packets.
