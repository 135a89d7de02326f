# Lots closed while the balancer sent bidders nowhere

**Found by** a separate review, which imitated a rolling update behind a cloud balancer.

**How it showed.** A second gateway was started, which no client used yet, and the first got SIGTERM 10 s before a lot's end. The lot sold on time for 1,000, while
a bidder with 5,000 could not connect.

**Cause.** An end becomes final only if some gateway takes clients, and a gateway said that it did as soon as its port was bound. One that stopped closed its port
first, so no check could fail while it still served.

**Fix.** A gateway is joining, open or draining. It serves in all three, and tells owners that it is a way in only while open.

| Choice | Why |
|---|---|
| The first request under `/v1/` opens it | That is evidence that clients arrive. Leaving out only the three check paths would not do, since balancers often check `/` |
| So does a minute after it is first ready | Otherwise a lot that nobody visits would never close. A fixed delay alone would keep lots open for a minute after every restart of a sole gateway |
| It drains for 5 s | The documented HAProxy settings notice in 4 s. With 24 s of shedding, a stop fits in Kubernetes' default 30 s |
| It is no way in while it drains | The balancer may drop it at the first failed check |
| `gavel up` passes `--no-balancer` | Its clients connect directly, and `gavel down` stays quick |

**Cost.** A stop takes 5 s longer. While every gateway is new and unvisited, lots that fall due have their ends moved.

**On real processes,** in one run each: with only health checks at the new gateway, the bid of 5,000 was accepted 15 s after the lot's first end. A lot that fell due behind an unvisited gateway
was booked 125 s after that gateway's start, since the minute's wait is then given back as lost time.

**What is left.** A request that bypasses the balancer opens a gateway early. A gateway that fails `/readyz` for want of ledgers, and then recovers, counts again
before the balancer has noticed.

**Tests.** The gateway's `WayInTest` checks what owners are told, and the simulator's checks what they do with it.

**A separate test** repeated both runs once on real processes. The stopping gateway failed `/readyz` and still took a bid. The unused one, which had seen only checks and `/`, took a bid 10 s after the planned end.
A killed gateway that was back took one 16 s after the end, though the ledger had restarted meanwhile too.
