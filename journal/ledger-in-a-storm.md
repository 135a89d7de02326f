# A ledger's thread in a first storm

**Problem.** At the brief's size, with no fault, a receipt came 36 ms after its stamp at the median and 82 at p99. Tap to receipt had a p99 of 121 ms, where the limit is 10.
The counters of that run show where the time went. A sync took about 1 ms, so the disk was not the cause.

| During the bids | The hot lot's owner | The other two |
|---|---|---|
| The node's thread runs | 74% | 56%, 61% |
| It waits for a core | 20% | 9%, 12% |
| Cores for the compilers | 0.9 | 1.0, 1.0 |
| Idle cores, of four | 0.8 | 1.5, 1.4 |
| Packets a second, both ways | 36,000 | 16,000, 18,000 |
| Syncs a second | 260 | 540, 500 |

So the owner's thread was never free, and its turns were twice the 2 ms of [a group](group-commit.md). The other two only follow the hot lot, and were nearly as busy.

## The rig

Three prepared ledgers, each told that it had four cores, shared four. They ran in a network namespace on an address beyond loopback, so their links had TLS, and they archived to SeaweedFS.
One broadcaster with 22 lanes, one gateway with two and `gavel load hot-lot` had three more cores. The storm began once the compilers had fallen idle. Threads were read from `schedstat`, and profiled with async-profiler.

**It measures shares of work, and not latency.** Other jobs ran on the same machine, and the three cores in front were full. With 40 sales the lanes fell so far behind that they lost their leases, so most runs had 8 to 16.
Two runs of one build could differ fivefold in a receipt's time. It had no throttle and no tunnel, and counted packets instead.

## What is compiled, and why

I expected code to be thrown away in the storm. It is not: the three ledgers had two deoptimisations in all.

**Eager compiling reaches only the quick compiler.** HotSpot gives a recorded method to the optimising one when the quick code first reports its count, which is after 2,048 calls. No bid has been applied before the first storm, so the whole path of a bid
is queued in its first second. Of 247 methods that one ledger optimised in the storm, 223 came that way, and the queue outlasted the bids. About 370 more were not in the recording, or too cold there, and began in the interpreter.

| Tried | Result | Verdict |
|---|---|---|
| `SkipTier2IfPossible`, which goes straight to the optimising compiler | On busy cores the cluster was ready after 70 s, against 10 | Refused, as [before](warm-up.md#a-recording-in-place-of-the-rehearsal) |
| Allowing traps. A limit of 0 makes each capturing lambda a call into the JVM, which is 4 to 5% of the thread | The three threads ran 3.5 s, against 3.4, and one had 25 deoptimisations in the storm. One run each | Not taken |
| Recording bids that name an edition and a total, as a page's do | Checking the charges fell from 52, 61 and 66 samples to 16, 15 and 13. The recording gained TLS and a store in the same build | Kept |
| Writing sums without `BigDecimal` | Its initialiser had stopped an owner for 29 ms. The recording was meant to reach it, and no longer did | Kept |

A rehearsal while the node is idle would move the work before the storm. It was not built. One of the rules alone leaves the compiler a storm's worth of other code, and one of a whole cluster is what [was removed](warm-up.md).

## The compiler's core

At nice 10 the compiler gets a tenth of a contested core, but Linux still counts its core as busy. A thread that wakes may be put behind it, or behind another, and wait out a time slice. In the idle class its core counts as free.

To be rid of the noise between runs, one storm changed the setting every 73 ms, ten times round. The figures are for the node's thread and the links' thread of all three ledgers.

| The optimising compiler | Those threads run, ms | They wait for a core, ms | The compilers run, ms |
|---|---|---|---|
| Nice 10 | 719 | 1,095 | 1,372 |
| Nice 19 | 759 | 943 | 1,367 |
| Nice 10 with a slice of 20 ms, which shorter ones should preempt | 718 | 1,019 | 1,361 |
| **The idle class** | 877 | **359** | 1,086 |

In the same cluster's second storm the waits were 612, 431, 633 and 341 ms. Three compilers on four cores overstate what one costs a machine of four.

**The idle class is not safe on full cores.** It has a weight of 3 against 1,024. A compiler that loses its core inside the JVM holds up the next collection, and by that weight could do so for a second. That was reasoned, and not measured.
So a ledger puts it there only after a second in which its cores had time to spare, and takes it out after one in which they had none. Only root, or a process whose `RLIMIT_NICE` allows it, can take a thread out again.
A ledger tries that on a child first, and otherwise stays at nice 10. On the rig's full cores the ledgers often left the class, so whole storms there did not show the gain. The systemd unit sets the limit, which was not tested, since the test machine forbids raising it. A container that does not run as root gains nothing.

## Reviewing the leases

The largest single cost was no part of a bid. The other 39 sales close 195 lots during the storm, so some shard nearly always has an end within 80 ms. Such a shard reviewed every lane at each new watermark, as often as once a millisecond.

A review asks which of the sales that a lane names are this shard's. Three in four are another shard's, and only RocksDB could say so. With 40 sales that took 261 of 2,422 samples of the three threads, and the reviews 465.

| Change | Gain |
|---|---|
| A review looks each sale up once | With 12 sales the look-ups fell from 90 samples of 2,744 to 22 of 2,485. A shard that remembered the sales that it lacks had 7 of 2,841, which was not worth a second cache |
| Before an end is due, new watermarks are reviewed every 10 ms, and wake the shard no more often. Once it is due, or a hammer waits, each is reviewed at once as before | **Not shown.** It bounds those reviews at 8 for an end, in place of 80. With 8 sales the rig spent as long looking at lanes as before, since it had few ends, and many were overdue |
| A watermark no longer has the next end sought in RocksDB, only to learn that there is one | That was 90 samples of 2,841 while lanes lagged. It was not profiled again |

The second can delay a lane's second question by 10 ms, within the 80 that it has. The simulator's tests of closes, leases, hammers and distance pass unchanged.

## At full size

Each row is one run, on its own machines. The second has only the single look-up and the sums from this entry, with a recording that includes TLS and a store, and other changes to the servers in front.

| ms | Stamp to receipt, p50 | p99 | Tap to receipt of accepted bids, p99 | Of all bids | Closes, p99 | The owner's thread runs, waits |
|---|---|---|---|---|---|---|
| Before | 36 | 82 | 100 | 121 | 100 | 74%, 20% |
| Part of the way | 22 | 64 | 77 | 734 | 480 | 65%, 21% |

The slow receipts and closes of the second run were not traced.

## What stands in the way

The rest of the profile is flat. On the owner, applying takes a quarter of the thread, answering retries a tenth, bidders' reads of their own bids a tenth, and the packets to and from its peers an eighth. About half of it runs in the quick compiler's code.

**Packets.** Links are [paced](busy-owner.md) only above 20,000 requests a second, so nearly every bid has its own. With a budget of 170 µs a write in place of 50, the owner had 20,000 and 22,000 packets in a storm, and its links' thread ran 335 and 415 ms.
Runs in which the lanes kept up had 35,000 to 44,000 and 500 to 630 ms without it. Starved runs had as few either way. It adds up to 4 ms in each direction, and the rig cannot say whether that pays, so it was not taken.

While most doors are jammed, each review also scans the shard's timers for the sales that are ending. That was 2% of the threads.

A young collection stops a ledger for 5 to 16 ms, about six times in a storm. With three collecting threads, one still did all the work, since the others found no core in time.

The client of S3 takes 0.1 to 0.2 s of each ledger in a storm, on other threads, and much of it in the interpreter.

**The capacity that 0.7.0 seemed to lose to 0.6.0 was not traced.** The rates of `bench/bids` are a fifth apart, so the medians of 62, 43, 62 and of 62, 75, 62 thousand are equal, and the machine was too busy to tell more.
