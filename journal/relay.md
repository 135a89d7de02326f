# Direct links, or a relay tier

**Problem.** Every gateway lane has its own link to a sale's owner. Ten evenings are 240 two-core gateways, so 480 links,
and one thread serves them all while it also orders the bids.

## The options

| Option | |
|---|---|
| Direct links, with paced updates | The owner makes one update write every 60 µs on average, and gateways take turns. A round of 480 takes 29 ms. Replies carry updates along for nothing |
| Followers publish the updates | Not built. Two followers at best halve the round, they are on the commit path, and the owner still reads and answers every link |
| Relays beside the gateways | Built, in [experiments/relay](../experiments/relay). Each merges a group's links into one, for bids and replies as well as updates |

The question began as one about updates. Reading the publisher changed that: updates already have a budget, and bids do
not. With 480 links a bid nearly always travels alone, so it costs the owner a read and a write of its own. The relay
therefore had to carry bids too.

## Every run

`hot-lot` with 8,000 watchers and 4,000 bidders, on one otherwise idle 32-vCPU machine, over loopback. A few gateway
processes with many lanes stand in for many gateways: 4 of 12, or 16 of 30, with one relay for each process. No run had a
violation or an unanswered bid.

| Lanes | Bids in 3 s | Way | Owner's thread | Receipt p50; p99, ms | Bid-to-screen p50; p99, ms | Errors |
|---|---|---|---|---|---|---|
| 48 | 20,000 | Direct | 62% | 13; 28 | 146; 959 | 0 |
| 48 | 20,000 | Relayed | 50% | 11; 26 | 391; 972 | 0 |
| 48 | 200,000 | Direct | 93% | 854; 1,615 | 358; 1,324 | 20,054 |
| 48 | 200,000 | Relayed | 75% | 334; 783 | 261; 647 | 0 |
| 480 | 20,000 | Direct | 96% | 7; 29 | 58; 126 | 0 |
| 480 | 20,000 | Relayed | 44% | 36; 84 | 77; 192 | 0 |
| 480 | 20,000 | Relayed | 44% | 36; 103 | 69; 176 | 0 |
| 480 | 200,000 | Direct | 84% | 31,441; 34,406 | 2,096; 4,874 | 2,107,236 |
| 480 | 200,000 | Relayed | 66% | 1,735; 3,035 | 508; 2,314 | 108,047 |

One more relayed run, at 480 lanes and 200,000 bids, was cut off by the time limit that I had put on the script. It came
straight after the direct run's collapse, on the same ledgers, and gave no figures. The row above is from a fresh cluster.
Five processes left by the cut-off run were still there during it and the second relayed run of 20,000.

An early try at 160 lanes, before the relay paced its updates and under a load average of 89, gave receipt p99s of 1,629 ms
direct and 721 ms relayed. The load tool itself was up to 500 ms late, so it shows nothing.

## What they say

- **The cross-over is in the rate of bids, not the number of links,** which was the wrong guess. At 20,000 bids direct links
  draw at 48 lanes and win at 480, although the owner's thread is then full. At 200,000 the relays win at both: by a factor
  of two, and of eleven. So it lies between 7,000 and 67,000 bids a second on one lot, and was not narrowed further.
- **Direct links do not degrade gently.** Once bids wait long enough to get errors, their retries add to the load. 200,000
  bids drew 2.1 million errors, and for 21 s none was answered. That was not profiled.
- **The relays do not reach the target either.** Their bid-to-screen p99 is 647 and 2,314 ms, where 300 is wanted.
- In the relayed runs at 480 lanes the load tool ran 27-39 ms late at p99, against 0.7 ms, so part of the relays' loss at
  20,000 bids is the shared machine's. The bid-to-screen p99 near 1 s at 48 lanes appears both ways, and is unexplained.

## The choice

Direct links stay. They are about as fast or faster at one evening's rate, and add no process that can
fail. The relay has no failover and cannot learn of new ledger nodes.

For ten evenings on one lot this was the wrong choice as the owner then stood, and the relay alone was not the cure. The
owner itself was changed instead, and the collapse explained: see [busy-owner.md](busy-owner.md). The table above is from
before that.

One run each afterwards, at 480 lanes and 200,000 bids, with no violation or unanswered bid:

| Way | Owner's thread | Receipt p50; p99, ms | Bid-to-screen p50; p99, ms | Errors |
|---|---|---|---|---|
| Direct | 38% | 2,028; 3,809 | 394; 1,069 | 0 |
| Relayed | 33% | 2,134; 3,910 | 524; 1,010 | 4 lost connections |

The collapse is gone, and the relay no longer wins. The seconds that remain seem to be the one machine's, since the owner's
thread was mostly idle and the load tool itself ran over 900 ms late at p99. That was not profiled.
