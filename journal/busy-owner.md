# One owner, 480 links, 200,000 bids in 3 s

**Problem.** At ten evenings one lot takes 67,000 requests a second from up to 480 gateway lanes. With real gateways the
receipt p99 was 1.6 s over 48 links and 34 s over 480 ([relay.md](relay.md)), where about 50 ms is wanted.

**Measured** with [experiments/many-links](../experiments/many-links): real routers and three real ledgers on 16 vCPUs of an
otherwise idle AMD EPYC machine, over loopback, with a second such trial on its other 16. Each ledger was told that it had
8 cores. There are 20,000 bidders and no checker. The rig was built first, because gateways and bidders for that rate need
more cores than the owner does, and hide it. Figures called rough are from a machine that other builds kept busy.

## The bottlenecks, in the order they were met

**1. A turn applied 48 KB, however long the reading before it took.** That is about 450 bids for each round of every
socket, so the more links, the fewer bids. An owner's turn now grows by 512 bytes a link. A flat 256 KB came first, and
was withdrawn: with several shards on a slow node it makes turns of a second.

**2. Sockets shared the node's thread.** Gateways' links now move, once authenticated, to link threads that exchange a
turn's messages at a time with it. The node's classes see an ordinary `Link`, so the simulator runs them unchanged. Links
between ledgers stay on the node's thread: they are on the commit path, and should not queue behind hundreds of replies.
With the quick compiler, at 480 links, no link threads gave 52,000 answers a second and a p99 of 1.3 s; three gave all
66,000 and 103 ms. They are not free: at an evening's rate they took the process from 1.5 cores to 2.5, for no gain. So a
node with under four cores has none.

**3. A packet for each bid.** At 140 bids a second on each link, a bid travels alone both ways. Neither of the first two
options was built:

| Option | |
|---|---|
| One unanswered batch for each link | Needs no setting, but at an evening's rate by estimate a third of the bids would wait an extra round trip |
| A relay tier | Built earlier. It adds a process that can fail |
| **The owner names a gap between writes** | Nothing changes below 20,000 requests a second. Above, the busy links share 20,000 writes a second each way |

The gap is most of the latency that remains: 8 ms each way at 160 links, and 16 at 480. It was not timed on its own, and
on loopback it probably costs more than it saves. It is there for networks on which a write takes 10 to 25 µs.

**4. The quick compiler.** With it, the node's thread is full at about 66,000 bids a second. These storms had no retries,
and one run stands for each row unless it lists more:

| Compiler, collector, rehearsal | First storm, 160 links: p99, ms | Next, 480 links | Answers a second, offered 200,000 |
|---|---|---|---|
| The released build | 6,443 | 2,679 | 15,941 |
| Quick, ZGC | 2,677; 265 with the whole heap from the start | 389; 103 | 59,220; 58,560 |
| Quick, G1 | 125 | 139 | 48,055 |
| Optimising, ZGC, the short rehearsal | 548, 367; 360 with the whole heap | 72, 50; 53 | 127,904, 137,115; 146,444 |
| The same, with compact headers | 380 | 57 | 108,927 |
| The same, compiling at lower counts | 320 | 76 | 103,642 |
| Optimising, G1, the short rehearsal | 388, 210 | 49, 54 | 145,412, 167,081 |

So the optimising compiler doubles the ceiling, and spoils the first storm unless it has finished. A ledger with six cores
or more now rehearses sparse and dense sales in turn until the compilers go quiet, which took 11 to 17 s from the start.
With a third of the requests now retries, a storm at 160 links had a p99 of 34 and 38 ms after one small storm, and 81 ms
as the very first, which includes the rig's own cold start.

- **Bets on untaken branches are off.** In a first storm the compiler then used 3 to 8% of a core, against 17 to 30%. The
  latencies did not differ beyond their noise, and the best ceiling seen, 185,000, was with the bets on. They stay off
  because a real storm differs from the rehearsal more than the rig's does: it has TLS and other rules.
- **ZGC stays.** G1 with huge pages ran the rules in 2.7 to 3.5 µs a bid against 3.8 to 5.0 (rough), and that did not carry
  over: with a young generation of 24 or 48 MB it paused for 5 to 12 ms at the median and up to 44, and refused bids at
  250,000 a second, which ZGC did not. One run with 128 MB was the best of all there, at a p99 of 46 ms against ZGC's 261.

**5. Cache misses.** What is left of a bid is mostly waiting for memory. In a rough profile with retries, a turn spent 26%
finding a retry's stored answer, 19% finding the bidder and their key hashes, 7% writing history and 6% parsing. Bidders are
now kept without a list to relink at each use, and changes are sorted for RocksDB in an array, not a tree. Side by side the
rules took 3.8 to 5.0 µs against 3.9 to 5.3, which is within the noise. A cache of recent answers, and looking a whole
entry's bidders up ahead, were not tried.

## The collapse

Past capacity the released build answered 16,000 a second, a quarter of what it could, and most of its errors came after the
gateway's full wait. The queue was bounded in commands, at 66,000 with those in the log, but not in time. Reading and
refusing left the owner ever less time to apply, so that bound came to more than a gateway's 2.3 s. Every command was then
applied after its gateway had given it up, and came back as a retry.

| Step | Result |
|---|---|
| Refuse by age: on arrival while the oldest has waited 0.4 s, and at the log after 1 s. A lane that is refused pauses for 100 ms | One shard on a fast node: 59,000 a second with the quick compiler, and errors within 0.25 s |
| The same with twelve shards, and three ledgers on one core (rough) | It still collapsed: 5,000 a second, where about 10,000 were possible, and links closed as silent. Sixteen entries for each shard were seconds of work there, and what is logged cannot be refused |
| All shards share an allowance of 100 ms of applying, at the measured speed | 7,100, offered 24,000. A refusal took longer to come back than the pause lasted, so lanes were hardly ever paused |
| In place of the pause, a lane keeps to as many commands as the owner took | 9,000. Of 1.1 million errors, 39,000 were still time-outs |

Refusing by age alone would turn half a second's stall into errors at an evening's rate. So the 0.4 s applies only after a
refusal or with 16,384 waiting, and the first refusal comes at 1.3 s. The allowance follows the time spent applying, not
the time to commit, because a slow disk or a distant follower needs more in flight, not less.

## Where it stopped

| Storm | Before the allowance and the lanes' limit: p99, ms | With them, two runs |
|---|---|---|
| 6,667 a second, 48 links, routers warm | 5.1 | 8.6, 8.2 |
| 66,667 a second, 160 links | 38, 34, 81 | 81, 86 |
| 66,667 a second, 480 links | 157, 46 | 122, 100 |
| Answers a second, offered 200,000 | 131,159, 143,607 | 105,054, 101,571, with no time-out |
| One link, every bid accepted, offered 200,000 and 250,000 a second | 67 and 261, with no error | Not run |

The last runs are worse. Their machine waited 26 s in all for its host's CPUs, against 1 to 3 s, and other changes had come
in between, so the cause is not known. The wanted 50 ms was met only in the best runs. A machine half as fast would be at
its ceiling in this storm.

## Wrong guesses

- That the sockets were the limit, and threads for them the cure. They were worth a quarter; the compiler was worth double.
- That the tail of the first small storm, 10 to 39 ms against 5, was the ledger's new compiler. A fresh rig against a warm
  ledger showed the same tail.
- That many shards and links make each bid dearer on a starved node. On one shared core, 40 sales over 48 links answered
  8,700 to 11,000 a second, and one sale over two links 8,500 (rough). Batches grow by themselves. What such a node lacked
  was the defence against overload.
