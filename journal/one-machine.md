# The full storm on one machine

**Problem.** With 300,000 watchers, 24 gateways, 3 ledgers and the load tool on one 32-vCPU machine, every core is
busy. The target for bid-to-screen p99 was 250 ms, and after [warming up](warm-up.md) it was about 600 ms, with a
median near 200. A rolling sweep should give a p99 of twice the median, so some gateways were slower than others.

**Where the time goes.** In a profile of a sweeping gateway, 80% of the lane's samples were inside `send`. On loopback
that call also runs the receiver's TCP stack and takes its acknowledgement. The sweep's Java was about 5%. Per process,
gateways got between 0.6 and 1.05 cores: the scheduler left some sharing a core with a ledger or a reader for the whole
three seconds.

**Arrangements**, one run each on the same cluster, commit `4041894`, no pending timers, nothing else on the machine:

| Who runs where | Bid-to-screen p50, p99 | Receipt p50, p99 | Close lateness p99 |
|---|---|---|---|
| Left to the scheduler | 168, 502 ms | 33, 91 ms | 71 ms |
| Ledgers and bidders on 4 cores; gateways and readers share 28 | 131, 386 ms | 9.4, 45 ms | 66 ms |
| The same, with each gateway pinned | 138, 453 ms | 9.8, 43 ms | 65 ms |
| **Each gateway on one core with its reader; the rest on 8** | 152, 378 ms | 3.9, 18 ms | 18 ms |

The last is `PIN=1` in `bench/storm`. It is an arrangement of the benchmark and no gain in the product: it stands in for
giving ledgers their own machines.

**The wrong guess** was that a reader on its gateway's core would find each socket still in cache, and so cut the cost
of a watcher by a third. The median says that a lap takes about 300 ms, or 24 µs a watcher for the write and the read
together. Unpinned, the two had summed to about 25.

**Where it stopped.** 300,000 watchers at 24 µs is 7.2 core-seconds a lap, or 225 ms on 32 perfectly shared cores with
nothing left for the ledgers. So 250 ms is out of reach on this machine with the readers on it, unless the kernel's cost
falls. The gateway's own part is too small to matter: [peers.md](peers.md) puts one core at 1.3 to 1.9 times a bare C
loop. io_uring was [tried later](write-cost.md), and saved nothing.

## Accepted bids a second

The rules refuse a bid that a higher one has overtaken, so "every bid accepted" needs bids to arrive in order, and the
load tool sends each 50 ms turn down one connection. That makes one gateway lane the limit.

| Offered, a second | Accepted, a second | Receipt p99 |
|---|---|---|
| 50,000 | 44,234 | 90 ms |
| 73,000 | 44,075 | 190 ms |
| 100,000 | 47,582 | 229 ms |

Every bid was answered, so the log itself decided 100,000 a second. The target of 70,000 accepted at 50 ms is missed. A
lane's profile is flat: JSON in and out is about a third, and the rest is Protobuf, Netty and allocation, all under the
quick compiler. The next things to try are the optimising compiler on gateways with cores to spare, and a larger young
generation. A run with one 3 s turn was a mistake: its single bidder hit the cap on keys at 20,000.

## On a faster machine

A later 32-vCPU machine, under Linux 7.3, made a write for about a third less, and the storm came under 250 ms. To keep that apart
from [the gateway's own gains](write-cost.md), three builds ran in turn, three times, with `PIN=1`, no timers and one load tool.
Each pair is a new cluster's first and second storm.

| Build | Bid-to-screen p99, ms | Receipt p99, ms | Close lateness p99, ms |
|---|---|---|---|
| 41df0d0 | 183, 220; 200, 211; 216, 187 | 9, 9; 13, 9; 11, 8 | 14, 10; 16, 8; 19, 10 |
| eb16b56, before those gains | 266, 244; 261, 255; 234, 218 | 16, 12; 18, 10; 24, 14 | 17, 9; 20, 12; 18, 8 |
| The tag `baseline` | 395, 209; 280, 279; 264, 200 | 368, 16; 195, 20; 135, 14 | 524, 173; 320, 183; 302, 175 |

So the code gave a sixth, and the machine more: the same eb16b56 had taken 327 to 448 ms on the one before. An hour later the host was busier, and 41df0d0 and later builds took 292 to 357 ms, while the bare loop went from about 89 to 112 ms. Alternated then, 41df0d0 took 348, 330 and 347 ms, and d3ce1b1 331, 324 and 318. A warm `baseline` is as quick to the
screen as today's build, on loopback. What has been gained over it is the first storm, the closes, and [real networks](pacing.md).
