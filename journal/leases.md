# Leases: a sick gateway costs one gap

## The problem

In 0.4.0 every end waited for every lane that spoke. A lane that fell silent cost a gap, and was waited for again as soon as it
returned. Separately run tests showed what one sick gateway of four, with no clients, did to sales on the others. These are
single runs of real processes on a busy machine:

| Sickness | 0.4.0 | With leases |
|---|---|---|
| Frozen for 2 s in 3, for 45 s | 0 of 105 lots closed, and each sale's 35 staggered lots ended up with one end | All 105 closed, at most 26 ms late. Its one gap came before the first was due |
| What it sends takes 3 s | 5 lots hammered, against 95 when healthy | 94, with no 503 |
| It cannot start, and is restarted each second | 0 of 93 lots closed, in two runs of three | All 93, with no end moved |

Nothing named the gateway. Closes and hammers also answered the same question in two ways, each with its own rule for sending a
lane's clients away. And the list of lanes was in a node's memory, so a node that had just started guessed that it was whole after 1 s.

## The options

An owner that has not heard from a gateway cannot tell "it has no bid" from "its bid is delayed". So it must hear from all, or wait out
the longest delay, or know that this gateway takes no bids. The first was 0.4.0. The second adds 1.5 s to every close and hammer, and was not
built. A lease is the third. [Architecture](../docs/timing.md#leases) has the protocol.

## Choices inside it

Only the chosen side of each was built, unless figures are given.

- **The table is logged whole.** It is under 2 KB for 48 lanes and seldom changes. The state machine only stores it, and the step to
  format 4 needs no command of its own. The cost is quadratic when hundreds of gateways start one by one.
- **There are no lease numbers.** Each beat states the lease, and the owner's token and the beat's clock already order beats. A
  watermark names the beat that it answers, so an answer to an earlier revocation cannot pass for one to this.
- **A release is not a message.** The lane only says that it knows. The owner waits until the lane's watermark is 2 s past that.
- **A revocation waits for a release.** Expiring at once would be simpler, but a gateway with no bidders that lagged by 0.5 s would then move every sale's ends. Now it moves none.
- **A lane with no lease answers 503 and still passes the bid on.** A lane on probation is often healthy, and its bidder's retry
  comes a second later, when the lot may have closed. Giving time back for such refusals would let a lane with no lease move ends.
  Passing the bid on costs nothing, so the code is `outcome_unknown`, which old clients know.
- **Probation goes by the gateway's name,** because a crash loop makes new lanes. The default name had to become unique.
- **The spells are 2 s, 20 s and 5 minutes.** By arithmetic, a gateway that dies whenever it is let in then costs three gaps in five
  minutes, where doubling from 2 s would cost seven. One stall keeps a gateway out for only 2 s.
- **Only an outlier is blamed.** Half of the lanes must be sound, and the owner not overloaded. Otherwise a storm would push each
  gateway's crowd onto the next. Silence counts only while other lanes are heard, so a shard's own outage sends nobody away.
- **A lane is judged by its round trip, not by its watermark.** Anyone can hold a watermark for 2.3 s with a forged token, and could
  otherwise have gateways thrown out. Only one that is over 3 s behind counts.
- **A short gap shifts the whole sale.** Moving only the lots that were due piled them onto one end. The price is that a failover near one end moves all of that sale's later ends, by about 2 s.
- **A gap for refused bids names its sale.** Other sales' ends then pass as far as that sale's last gap, and one that is waiting has the next logged at once.
- **Format 3 keeps almost nothing.** The same code runs with a table in memory and blames nobody, so no message for old gateways is
  needed. Until the step, a sick gateway holds ends as it did in 0.4.0, and one that keeps refusing is no longer sent away.

[Cells](cells.md) added guests, and no new states.

## The model

`testing/model/leases.pml` has one lane, one bid and two owners, who may grant, revoke or expire at any moment. With four ticks
it has 10.8 and 13.0 million states for two ends, and with five, 45.5 and 60.4 million. None loses the bid. Each of eight planted bugs
does. The deepest, a lane that believes an overtaken beat, took 3.7 million states. The model's first counterexample was a
mistake in its own statement of the promise: a gap in the same tick as a refusal covers it.

## What I got wrong

`simulate sick` runs 20 sicknesses for five minutes each, with and without clients who never leave the sick gateway.

- **Two healthy seconds were enough to return.** A starved gateway had them by chance, and closes were 400 ms late at p99. It must now also have worked off
  half of its record of sickness, and they are on time. A record that was full must empty.
- **A new owner took every lane for healthy.** With 20% or 40% of packets lost, a lane came back after each hand-over. I first blamed chance dips in its record, and the fix for that changed nothing.
  A lane on probation that has lately lagged now starts with a full record.
- **Any late answer restarted a spell.** The owner's own pauses look the same, so five minutes might never have passed. One hiccup is now overlooked. This was found by reading.
- **Refusals were forgotten as fast as lag.** A gateway that refused one bid in 7 s for each shard kept its lease for minutes, and its sales moved by 64 s. A slower drain
  brought that to 33 s, and 44 s in a later run.
- **A lane with no lease could still move ends.** A separately run test found it: a bid that such a lane passed on slowly earned the gap for
  news that comes late. It no longer does (`LostLeaseTest.aSlowBidFromALaneWithNoLeaseMovesNoEnd`).
- **A lane that the owner could not hear tried a relay after 2 s,** which was harmless until silence cost the lease at 1.5 s. It now tries after 1 s.
- **Each lane had to prove its sickness alone.** With 20% of packets lost, a gateway's last lane often kept its lease for over 15 s, and the test of that passed or
  failed by chance. Of 16 one-minute evenings on eight seeds, 8 had a close or hammer over 300 ms late after that time. Once one lane has lost its lease, its fellows now
  lose theirs at their next symptom, which left 4 of 16. Also halving the rate at which sickness is forgotten left 2. That was not kept, since it doubles
  the time for which a recovered gateway stays out.
- **Each owner still had to prove it alone,** and the test failed again when new messages reshuffled its seed. One lost packet is under the threshold of lag, so a lane's record filled at a third of the
  rate of real time, and the last of six pairs of lane and owner decided the result. One-minute evenings at 20% loss that missed an aim: 9 of 48. With a gateway's lagging lanes counting each other's lag, 4 of 48. With half the proof
  needed once a lane has lost any other lease, 1 of 96. A lower threshold would be simpler, but could throw out gateways that are merely busy in a storm. [A later rule](#sicknesses-that-seldom-show) tells the two apart.

## The bidder who stays

A bidder who only uses HTTP, and stays on a lagging gateway that has lost its lease, can lose a bid in a lot's last second. In 0.4.0 everyone waited for that bid.
No fix exists that keeps closes on time. Take two runs that differ only in whether the lagging gateway reads a bid 110 ms before the end. Nothing that it sends can reach
anyone before its lag has passed, so until then the owner sees the same in both. If it closes on time in the run with no bid, it does so in the other, and promise 3 forbids reopening.

| Considered | Why it fails |
|---|---|
| Forward the bid to a gateway that holds the lease | It leaves by the same slow machine. The bid is already passed straight to the owner, which is one hop fewer |
| Answer 307, naming such a gateway | It also leaves by the slow machine. And curl and browsers drop `Authorization` on the way to another origin, so the bid would get 401 |
| Keep the lease for sales whose bidders stay | One bidder who polls a lagging gateway would make every close of that sale late for as long as the sickness lasts. It would not help a first request either |
| Refuse the bidder's reads too | Probation lasts up to five minutes after a gateway has recovered, and a client that knows no other gateway would have nothing |

None was built. What was built narrows the case: every answer to one of the sale's bidders now says `Reconnect: true` and ends its connection, where only a 503 did. So a client
that polls behind a balancer is moved before it bids, and steering drops a gateway that has lost most of its leases. The test that pins the loss is unchanged.

## Sicknesses that seldom show

Two sicknesses still missed the aim of closes and hammers within 300 ms, with no end moved by over 10.5 s. Both were under-counted, not under-punished.

- **A lost packet costs 200 ms, and lag began at 250.** A lower threshold would also catch a lane that is merely busy in a storm. But a lane knows whether its input has been waiting, and now says so in its watermark.
  If it has not, a round trip that jumps by 180 ms counts as lag.
- **A refusal can move a sale by 2 s, but counted for 1.5 s, and only against its own lane.** It now counts against all of the gateway's lanes, and for 2.5 s, so the third costs the lease. A steady burst is still borne for 10 s.

These are simulated evenings of five minutes, on the same eight seeds:

| Sickness | Rule | Evenings that missed | Result |
|---|---|---|---|
| 5% of packets lost | Before | 8 | Hammers took 436 to 604 ms at p99, and closes 479 to 536 |
| | A jump counts as lag | 0 | 30 to 34 ms, and under 20 |
| Refuses every bid | Before | 8 | Ends moved by up to 11.9 to 22.1 s |
| | Lanes pool their refusals | 2 | 8.2 to 10.8 s |
| | Each also counts for 2.5 s | 0 | 5.3 to 9.1 s |

None of 48 one-minute evenings missed at 5% loss, nor at 20%. Nor did four five-minute evenings of each kind of freeze, lag, loss and starvation, a crash loop or a flapping link, with clients on the sick gateway. The slowest was a freeze of 0.3 s in each second, with hammers of 261 ms.

Two [drills](sick-gateway-drills.md) ran once each on real processes, on four cores of a busy machine. From 15 to 30 s into `sick-losing-20`, closes were at most 31 ms late and hammers took 32 ms. Its one miss came before the sickness: a bid that was sent 105 ms before an end
got `closed`, while the client stalled for up to 93 ms. In `sick-losing-5`, which loses packets one way only, the gateway kept its lease, and the figures were 232 and 111 ms. Neither moved an end or cost a healthy gateway its lease.

The third refusal did not always cost the lease, as I had reckoned. Refusals under 5 s apart shared their 2.5 s, and those far apart had partly drained, so it often took a fourth or fifth.
One that follows a lull of over 2 s earns a whole new gap, so I tried counting it for 2 s more at once. Before that, 5 of 96 one-minute evenings moved an end by over 10.5 s. After it, none of those 96 did, and 1 of the next 96.
That one moved by 11.4 s and left a lot unclosed: a burst of 4 s, which is borne on purpose, was followed by more refusals during the notice.
The change was taken back. A gateway with a crowd at its door moves an end once for each gap, which looked like refusals after lulls, so it lost its lease sooner than `CrowdAtTheDoorTest` allows.

At first I compared each round trip with the lane's quickest. A link that had become steadily slower, as a relayed one does, then looked lossy for good. `LiveHammerTest` noticed a lease that went sooner than before.
Asking half the proof of a gateway that is just back from probation changed none of 24 evenings, and was not kept.

Before these changes, the test that pinned the limit at 5% had gone from one seed to four. A second reading found it stricter in what it forbade, and weaker only in showing that the limit existed. Both pins now demand every aim on those four seeds.

## Bouts of refusals

**The cause** of those misses was the unit. Sickness is counted in time, but a refusal costs a whole gap however brief it is. And refusals within 2 s of each other make one run, whose grace grows with
its length, so four of them could move a sale by 10 s. No weight in one bucket suits both those and a crowd at the door, which must be borne for 10 s.

- **Bouts are now counted, apart from time.** A bout ends when all of the gateway's lanes have reported half a second with no refusal, so a storm whose watermarks come late is still one bout. The third costs the lease, unless a minute passed between two of them.
  A bid that a lane could not date is no refusal, so the crowd at the door is judged as before.
- **The third bout fills the record of sickness,** which must then empty. A lane that was revoked on half the proof used to return within seconds, and relapse.
- **A refusal during the notice lengthens no run.** It still keeps the lot open for 2 s, which is all that promise 7 asks.

The three were measured together. With clients on the refusing gateway:

| Rule | Evenings | Missed an aim | The furthest move in each: p50, p99 and most |
|---|---|---|---|
| Before | 200 of a minute | 9 | 7.4, 11.7 and 12.5 s |
| Bouts | 500 of a minute | 0 | 5.7, 8.4 and 8.7 s |
| Bouts | 60 of five minutes | 0 | 5.7, 7.9 and 7.9 s |

The price is that a gateway which alone refuses in three brief bouts near an end is out for about 100 s, where it might have been borne.

## Every sickness on many seeds

`simulate evenings 0 204` runs 204 one-minute evenings of each of the 20 sicknesses, half of them with clients on the sick gateway. It was run in three parts, the first on a slightly later build.
No end moved by over 9.0 s, and 18 sicknesses missed nothing. Both exceptions also show on the build from before bouts.

| Sickness | Evenings | What happened |
|---|---|---|
| Frozen for 0.3 s in each second | 14 | The six that were examined missed only the aim for hammers, whose p99 in four of them was 305 to 323 ms. A hammer that meets the start of a freeze waits for all of it, and then for its commit. The lease stays, probably because few heartbeats come early enough in a freeze to take 250 ms. A lower threshold would also catch lanes that are merely busy |
| 40% of packets lost | 1, seed 34 | A bid got `closed`, which broke `IN_TIME`. The lease expired with its gap, the lane learnt of it 0.4 s later, and the bid came to it 1.8 s after the expiry. That is [the bidder who stays](#the-bidder-who-stays). The check excuses a lane only from 2 s after it learns, and was left as it is |

## What remains

- One unbroken bout is still borne for 10 s, as a storm may pass. That is one gap, but by arithmetic its grace moves the refused sales by about 20 s. A new owner counts bouts afresh.
- A gateway that loses far fewer packets keeps its lease, and a close that meets such a loss waits for it.
- [The bidder who stays](#the-bidder-who-stays) can lose a bid. From 0.6.0 [his sale waits briefly](stragglers.md).
