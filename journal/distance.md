# Distance is not sickness

**Problem.** A separately run test put a gateway in Hong Kong, behind a relay that delays bytes. From a round trip of 235 ms it lost its lease and answered every bid with 503.
At 200 ms it kept the lease, but London's closes were 443 ms late, and all nine storms moved an end with no fault. These had three different causes.

## Lost leases

A lane lagged if a round trip took 250 ms, or 180 ms more than the last. Now each link has a usual round trip, its quickest in 30 to 60 s, and the node tells the lane in each heartbeat, so both ends go by one figure.

| Option | Verdict |
|---|---|
| Raise the limit for all | A sick gateway next door would delay closes for longer before it lost its lease |
| A mean and a deviation, as TCP keeps | A queue that grows slowly becomes the usual. A minimum ignores queues |
| The link's quickest ever | A route that grows longer stays sick until the link is replaced |
| Allow the usual round trip only | At 1% loss, 30 writes a second meet a resend every 3 s. Each counts as 1 s of sickness, which drains at a fifth of that rate, so the lease goes |
| **Allow it, and one resend of 200 ms and a round trip** | Chosen |

The first four were judged by arithmetic, and not built. The price is that a far gateway may lag by up to 1 s and keep its lease, and closes then wait that long.
The ceiling is 0 unless the node has a region, so other clusters keep every threshold. Silence for 1.5 s still expires any lease.

## Moved ends

A lane knows the owner's clock only to within a round trip. A date that was vaguer than 100 ms was sent as a span, and a span that straddled an end earned a gap. Over 100 ms, every date was such a span.

| Option | Verdict |
|---|---|
| The middle of the span | Right on a symmetric link, and up to 140 ms late on another, which breaks promise 7 |
| The start, plus up to 80 ms | Keeps the promise on paper, and lets fewer late bids in. But the same margin already covers slews and the owner's small steps, and cannot be spent twice |
| **The start** | Chosen. It is the date that near lanes use, so the promise's proof is unchanged |

So a far bid from up to half a round trip after the end counts, or a whole one if all the delay is towards the gateway. Its bidder also sees each price that much later.
A date that is vaguer than the distance explains is still a span.

**No later date is safe.** Take a round trip *r*, with all of it towards the owner, and a bid read just before the end. Now move the whole delay to the other direction, and everything at the gateway *r* later.
Both machines see the same messages at the same readings of their own clocks, and the bid is now *r* late. So a rule that refuses the second refuses the first.

Only knowledge from outside the link could part them. The gateway's wall clock is such knowledge, but one that was 100 ms fast would lie inside the span, could not be caught, and would make timely bids late, where today one wrong clock does no harm.
A least delay for each pair of regions, from the speed of light, would be sound: London to Hong Kong is at least 32 ms. It would take 32 ms off 140, and a wrong figure or a mislabelled gateway would lose bids. It was not built.

0.6.0 did not refuse such a bid either. It moved the end, and the bid then counted. A node without a region allows no distance, so it still does that, and keeps the bound of 100 ms.
The wall clock could choose between the two without losing a timely bid, but then any far bid from 100 to 140 ms after an end would move it, and would count all the same.

### Ends that lost packets moved

At 1% loss and no other fault, ends still moved in some simulated sales of 30 closes. My guess was slow commits, which a few earlier traces had shown. Printing the cause of every gap gave three.

| Cause | Of 48 seeds, replicas at home | In three regions | After |
|---|---|---|---|
| A link was replaced | 2 | 3 | 0 |
| The shard's clock stepped | 0 | 2 | 0 |
| A commit took 0.5 s | 0 | 1 | 0 at home, and 2 in three regions |

**A replaced link.** Two losses in a row leave a lane unheard for 0.9 s, so it turns to a relay, and then to a new direct link. Each began with no bounds on the node's clock, so for about half a second every date was a span.
Turning later would risk the lease when a path has really broken. So a long link now inherits the bounds and the distance of the last, if that was heard within 1.5 s and the node's clock has gone on from there.

**A step.** A resent heartbeat made a far peer's clock look 280 ms slow, until the next came. The shard's clock ran slow meanwhile, and then stepped forward. Steps of 74 and 23 ms together passed the 80 ms that dates allow, so a late bid earned a gap.
A far peer's fall of 20 ms to 1 s is now believed only once it has lasted for 1 s.

**A slow commit** needs both followers' packets to be lost at once, and the nearer one's twice. A bid that takes so long [extends its lot](bugs/lot-ends-before-price-is-seen.md), so that rivals can answer.
Allowing for distance there would take that from them, so it stayed [until 0.8.0](bugs/far-quorums-commits-moved-ends.md). With 48 fresh seeds added, **ends move in 0 of 96 sales at home, and in 8 of 96 with replicas in three regions,** each for this cause. So the aim of none is missed for such a shard, and `DistanceTest` does not hold for every seed there.
All of those bids reached the owner too late for any rival to answer, so the rule could have passed them over. That would have mended the test and not the case, since a bid from a second earlier meets the same losses.

## Late closes

My first guess was the commits that follow the watermark. The cause was that a watermark holds ends back for the lane's unanswered bids, and a far lane always has some whose answers are on their way. So the owner had to ask twice.

Now a far lane also names its oldest bid that it has *not* sent on this link. The link keeps order, so the owner has all the others, and knows which it has decided (`ArrivedBids`). It goes by the later of the two views.
After any refusal it uses only the lane's own view, until a watermark answers a later heartbeat, since the lane will repeat that bid or turn it away. While an end waits, far lanes are asked every 50 ms, since ends may be closer together than a round trip.

Skipping a region whose gateways have no bidders in the sale was not built. A gateway of another cell is already a guest, and holds no lease until it has some.

## Between ledgers

Peer heartbeats echo each other's clocks. An election timeout grows by the round trip to the nearest majority, which covers one resend, and leaves a shard within one region as quick as before.
With all three regions up that made no difference that eight simulated runs could show. With New York down and 1% loss, London's only follower is 280 ms away, and owners changed in 20 s even with it.
A leader hears answers, which a loss in either direction holds up, so it now waits for two resends. A cut that it can only send through therefore takes that much longer to fail over.
A question to the directory may cross the world and then wait for a quorum that does too, so its timeout grows by twice the ceiling. A second dial was given up after 600 ms, which three handshakes at 280 ms never meet, so that grows too.

## Measured

Real processes on three cores, behind the same relay, with 10 ms of jitter. The owner's nearest follower is 30 ms away, and a lot closes every second. Each row is one run of 15 closes; the "before" rows are the separate test's, of 0.6.0.

| Hong Kong's round trip | Errors | Ends moved | London's closes, median and worst lateness |
|---|---|---|---|
| 200 ms, before | 0 | | 443 ms |
| 200 ms | 0 | 0 | 235 and 244 ms |
| 270 ms, before | 281 | | 568 ms |
| 280 ms | 0 | 0 | 312 and 320 ms |
| 280 ms, with 1% of writes held as lost packets are | 0 | 0 | 312 and 792 ms |

The last figure is a watermark that was sent again. No close may go ahead without it, so only a second path could shorten it.

Under `gavel up --regions`, with a sale at home in London and its bids shared among the three regions, `gavel load` found no error, extension or violation in `hot-lot` (1,000 bids) or `hard-close` (1,500).
Closes were at most 224 and 257 ms late, and receipts' p99 was 432 and 323 ms. Each is one run, of 21 processes on three cores of a busy machine.

With one replica in each region and London frozen, New York's bids were decided again in 1.9 s and Hong Kong's in up to 2.8 s, and none of 1,005 receipts was lost. That too is one starved run.

The relay has no congestion window. [Real links](real-links.md) were measured later.

The simulator has the same three regions (`Geography`), and the faults `DISTANCE`, `REGION_CUT`, `REGION_FLAPS` and `REGION_LOST`.
Its check that a gateway knows the time to 100 ms now allows half a round trip more between regions, which no gateway can measure.
