# Recovering from long outages

**Problem.** In [the outside check](independent-check.md#what-still-went-wrong), a storm that ran through six outages of
13 s never recovered. Errors took up to 4 s against a promise of 3, and some said `overloaded` when there was no owner.

`bench/outages` reproduces it: 6,667 requests a second for 140 s, 2,000 bidders and 2,000 watchers, with two of three ledger
nodes frozen or killed for 13 s in every 20. Everything below ran on six cores of a busy 32-core machine, once each.

| Six outages | Seed | Unanswered of 933,380 | `disconnected` | `overloaded` | Slowest error | Worker's longest stall |
|---|---|---|---|---|---|---|
| Before (eb16b56) | 87328884 | 700,513 | 13,540,667 | 7,740 | 5,565 ms | 9,225 ms |
| Four retries at a time, short holds, three workers | 64775153 | 0 | 0 | 4,707 | 3,961 ms | 496 ms |
| And faster accepting | 131304276 | 0 | 0 | 0 | 3,201 ms | 680 ms |
| And one retry at a time (f99ef94) | 581438497 | 0 | 0 | 0 | 2,171 ms | 128 ms |

No run had a violation. In the last, the backlog was gone 12 s after the last outage ended, with new bids still coming. About
18,000 bids in each good run were [given up on purpose](../docs/load.md#figures) after `no_quorum`.

There were three separate faults.

## Retries grew with the outage

Every failed bid had its own back-off, of at most 2 s in the Java client and the load tool, and 5 s in the JavaScript
client. Back-off bounds the rate of one bid, not of a client, so each second of outage added 6,667 more timers. The
bidders' worker was full at about 20,000 attempts a second, and its answers lay unread. After 5 s it hung up, which failed
everything on those connections at once. Failing for want of a connection costs no round trip, so attempts rose to
150,000 a second, and the few reconnections that got through were buried in turn. The outage's end changed nothing.

To tell the sides apart, a [bystander](../experiments/unbounded-retries) sent 50 bids a second beside the old tool, to
gateways with the short holds described below. The storm collapsed within two outages. The bystander's slowest error took
2,215 ms and its slowest answer 608 ms. So the collapse was the client's, but the policy was the product's: any program that
bid in bulk through a bundled client had it.

| Option | Result |
|---|---|
| A longer back-off | Not built. It only moves the outage length at which retries win, and delays every recovery |
| A budget of retries, with the rest dropped | Not built. A bid in doubt must be settled |
| Four of a bidder's failed bids at a time | Always recovered, even with one worker on half a core. But 8,000 requests in flight saturated the gateways while the backlog drained |
| **One at a time, in order** | Chosen. Retries are bounded by the number of bidders, and a new bid never waits behind them |

Four looked like enough until the outside checker ran beside three outages. During a drain, pongs came later than 350 ms,
so bidders took their gateways for frozen and sent thousands of copies on new connections.

| Retries at a time | Seeds of the storms | The storm's slowest error | The checker's | Earliest bid refused as late |
|---|---|---|---|---|
| Four | 445520496 | 3,591 ms | 2,364 ms | 1,170 ms before its end |
| One | 786526095 | 2,117 ms | 2,106 ms | 5 ms |

The machine was busier in the first (load average 42 against 21), so some of the difference may be that.

The price falls on a few bidders with very many failed bids, since each drains one per round trip. With 193 bidders
sending 150,000 a second, far past what these cores take, errors fell from 1,408,455 to 285,194, but receipt p99 rose from
20 to 25 s. Runs past capacity therefore offer fewer retries than they did, and do not compare with earlier ones.

Two changes were to the tool alone. A request that reuses a key polled every 20 ms for its first answer, which also grew
with the backlog. And a run of over 30 s now has three workers for its bidders, because one on half a core timed errors at
up to 5.3 s.

## A gateway accepted one connection a turn

With retries bounded, the only errors over 3 s were on HTTP, and had all reached the router at about the same moment. They
had been waiting in the listening socket's queue, where no deadline runs.

The code asked for eight connections a turn, and **the wrong guess** was that eight were too few for a turn of 150 ms. The
test written for the fix showed batches of one: Netty's epoll transport guesses after each accept that no more are waiting,
unless told not to. Such turns admit seven connections a second. A later outside check, still without the fix,
counted 6,500 connections dropped from a full accept queue during its silences.

A lane now accepts one connection for each 0.5 ms of its last turn, or each 4 ms with TLS, and at least eight. A fixed large
batch was not built, because a crowd of TLS handshakes would then hold up receipts. The two times are estimates of more than
a newcomer costs, and the one for TLS was not measured.

## Every retry was held for 2.3 s

That is right for a failover and useless in an outage. It left 0.7 s for all other queues, made every waiting bid ping or
send copies, and filled the lane's 65,536 places, after which the answer was `overloaded`.

| The shard | A bid waits |
|---|---|
| Has an owner | 2.3 s, so a takeover at the last moment still has time to answer |
| Has had none for under 4 s | 2 s. The slowest takeover seen on separate machines took 1.5 s |
| Has had none for longer | 250 ms, with at most 4,096 waiting in a lane |

A lane with no room now says `no_quorum` if the shard has no owner. `--fault no-quorum` gave slowest errors of 2,293 and
2,257 ms, against 2.64 to 2.79 s on a quiet machine before.

Failing at once was not built. A short hold slows a client that retries with no pause, and has the newest bids ready when an
owner appears. The first try, 500 ms, was longer than the 350 ms after which bidders ping. Short holds alone do not prevent
the collapse, as the bystander's run shows: they make unbounded retries come round sooner.

## The careless crowd is a test again

Once the tool retried one bid at a time, nothing played a client that does not. `--unbounded-retries` does, and `LoadIT` sends
2,000 requests a second with it through two outages of 5 s. In its first run (seed 59476250), 40,000 requests drew 98,343 errors,
the slowest after 2,080 ms. None went unanswered, and a bystander's 201 bids each got one receipt. The test takes 35 s, and
`--fault flood` beside it 11 s.

That is well short of the load at which the tool itself collapsed, on purpose: the test must give the same verdict on a slow
machine. It did not, [through a fault in the tool](steady-tests.md#the-crowd-that-blamed-the-gateway). `bench/outages --unbounded-retries` is the full size, and asserts nothing about its bystander.

## Measuring watchers and phases across an outage

[Runs 28 and 29](independent-check.md#runs-28-to-30-no-violation-and-two-misses-in-the-measuring) each had a miss that came from the
measuring. Neither timetable has been run with these changes yet.

| Was | Is |
|---|---|
| A storm's worst recovery was held to 5 s, outage or not, though a first state needs a quorum. Run 28's took 8,282 ms | Every recovery is held to 5 s outside the timetable's outages. The time after a healing counts. Rows merge within 100 ms, which can overstate a wait by that much and never understates one |
| A slow watcher skipped a pause that fell in a recovery | It takes the whole pause after its first state |
| Machines took their own starts, which lay from 20 ms before the client's to 88 ms after in run 29 | They follow the client's probes. A probe can only be late, so no fault that a machine inflicts is early, and no phase was widened. On loopback, a machine told a start 100 ms early ran 0.05 ms behind |
| Storms began as soon as they had connected, and ended 4 to 7 s before their last phase | They begin at the time that the timetable assumed, with the same length and rate |

The outage first began after 2 s, not 4. Seeds 415307 and 445630 of the simulator then gave a bidder an error though only one machine was
faulty. In the first, a gateway's link to the owner was dropped several times running, so a bid that came late in those 2 s was failed long before its own 2 s were up. Both pass with 4 s.
A longer chain of such faults would still give an error, which is honest and safe to retry.

## A lane full of input did not sweep

A slice of the sweep lasted 0.4 ms however long the lane's turn was. In the outside check, one gateway held every client and worked off
100,000 retries after an outage, and its watchers were up to 7.6 s behind while its bids were answered. A slice now lasts for a share of the time
that it waited. One lane on one core, with 2,000 watchers and far too many bids for 6 s, on a busy machine:

| Offered a second | A slice lasts | Bid-to-screen p50, p99, ms | Receipt p50, p99, ms | `overloaded` |
|---|---|---|---|---|
| 33,000 | 0.4 ms | 317, 4,129; 928, 6,361 | 712, 1,945; 1,677, 4,166 | 0; 49,715 |
| | Half of its wait | 278, 3,023 | 1,848, 4,127 | 34,186 |
| | **An eighth** | 104, 2,378 | 1,249, 3,971 | 45,380 |
| 50,000 | 0.4 ms | 4,801, 7,987; 4,772, 8,131 | 5,292, 11,543; 4,960, 11,248 | 90,468; 90,325 |
| | Half | 1,408, 3,260 | 2,308, 6,111 | 74,994 |
| | **An eighth** | 724, 4,153 | 3,150, 9,904 | 94,981 |

The half ran beside the first run of each pair, and the eighth beside the second. Bid-to-screen includes the wait for the receipt. An eighth
takes less from the bids, and in an ordinary storm a slice seldom waits the 3.2 ms at which it begins to matter.

## The old retry policy, at full size

`bench/outages --unbounded-retries` restores the retries that once never recovered. One run at d3ce1b1, on all 32 cores with three workers
(seed 611607350), left none of 933,380 requests unanswered and had no violation. Its slowest error took **3,573 ms**, over the 3 s promised. The
tool's own longest stall was 952 ms, so the gateway's part in that is not known.

## What remains

- A lane that an owner has just called overloaded goes on saying so for up to 1 s after that owner freezes.
- A gateway has no fair queue between clients. One that retries without bound delays others by the length of a turn.
- Bids sent seconds early on a few streams were refused as late in the outside check. The gateway's limits for a connection
  cannot explain that: they begin at 2,048 bids in flight or 25,000 a second, and a checker's whole process has at most
  2,000 in flight. The lane's window refuses at once and delays nothing. A saturating drain did shut bids out here, and may
  explain those after a restart. For those after a slow disk, TCP's retransmissions are still the likely cause.
- A rolling restart with no balancer can still show one `disconnected`: 1 in two runs of 200,000 bids here. The bidder's HTTP
  connection was busy, so it opened a second, to a gateway that had stopped listening 2 s before. The bid never left the
  device, and its retry was answered. A balancer tries another gateway, as the bundled clients do, but the tool counts it.

## A long storm began late

Three outside checks in a row had a storm of 1.4 million bids begin after its first fault, 17 s after its launch. Its workers spent about 2 s here in a full collection before
they reported ready. That empties the young generation for a short run, and does nothing for the concurrent collector of a long one. Without it, set-up on four cores took 6.4 and 5.8 s,
against 8.5 and 7.3 alternately. They also fetch tokens 64 at a time, not 16, since each waits for a turn of a [busy gateway](busy-lane.md).
