# The cost of a bid, beside 0.4.0 and Valkey

**Problem.** 0.4.0 decided about as many bids as a Lua script on Valkey with synced replicas, on up to 2.5 times the CPU, and its first storm's receipts were ten times slower.
The aim was twice Valkey's capacity on the same small machines. Four changes followed, each timed by itself in its own entry: [a recording for the compiler](warm-up.md#a-recording-in-place-of-the-rehearsal),
[flat bids](flat-bids.md), [group commit](group-commit.md) and [appended outcomes](appended-outcomes.md). This entry times them together.

**Roofline.** A Java prototype of the whole path, with no validation, elections or limits, spent 12 µs on a bid over three replicas at 30,000 a second. A lone bid also costs its gateway one read and one write, 7 to 13 µs.

## Method

[Earlier runs](earlier-runs.md#bids-beside-valkey) has every run's figures, and [a later entry](measuring-0.5.0.md) the finished release's. `bench/bids` ran three rounds on an otherwise idle 32-vCPU EPYC virtual machine. In each, the new build had nine cores, and 0.4.0 and then Valkey had nine others.
The two sides shared one disk, and changed cores after each round. The host kept the processors waiting for 0.5, 0.6 and 36 s in all, in rounds of about 220 s, so the third is the least sound.

- **The driver was mended first.** It used to pipeline HTTP requests once an answer was late, which no browser does, and so it timed the gateway's general parser. A bid now waits for a free connection while its time runs.
- **The new build's ladders started four rates higher** (`--skip 4`), to save time. That leaves it less warm, and not more.
- **Valkey has one run of its last three lines.** The 100 s that I allowed it ran out in two rounds.
- **The driver counts answers, and does not check them.** The storms with pages ran under the load tool's checker.

## Each aim

Ratios are of medians, with each round's own in brackets. Figures without brackets are from [later runs](#the-rows-that-were-left), which had no 0.4.0 or Valkey beside them.

| | Least aim | Result | |
|---|---|---|---|
| Bids a second on the stream, one lot | Twice Valkey | 3.0 times (2.5, 2.5, 5.2) | Met |
| The same in 40 uneven sales | Twice Valkey | 3.0 times, against Valkey's one run | Met |
| Over HTTP | 2.5 times 0.4.0 | 50,000 to 60,000. 0.4.0 reached 9,600 once, and twice missed its first rates. That is 6 times its best | Met |
| 32 bids in a write | 3 times Valkey | 3.6 times (2.5, 3.6, 3.6). One later run reached 128,900, which is 3.0 times Valkey's best round | Met in two rounds of three. The owner's thread is the limit |
| Replicas' CPU for a bid at 30,000 a second | 0.4 of 0.4.0 | 0.48 (0.43, 0.47, 0.72). Later, 37 to 45 µs when warm, which is about 0.45 of those rounds' 0.4.0 | **Missed.** [The profile is flat](#the-rows-that-were-left) |
| The same at 6,667 a second | 0.5 of 0.4.0 | 0.42 when warm (0.36, 0.51, 0.42). In a new cluster's second storm, 1.1 (1.1, 1.0, 2.0) | Met when warm, **missed** when new, because of compiling |
| Receipt p99 in a new cluster's first storm | 0.35 of 0.4.0 | 0.09 (0.09, 0.10, 0.06) | Met |
| Capacity with 10 million bids stored, after a restart | 80% of fresh | 128,900 a second before and after, in one run. [Earlier ones](appended-outcomes.md#what-each-change-gained) had 108,000 for both | Met |
| Disk written for a bid by then | 400 bytes | 363 for 2 million bids after that restart, in one run. The way to 10 million took 405 and 406 | Met by then, and just over on the way. [Other settings of RocksDB](appended-outcomes.md#what-else-was-tried) were tried |
| Close lateness p99 of 20,000 watched lots due together | 0.8 s | 0.61, 0.63, 0.67 s | [Met](mass-close.md) |
| A ledger's start | Half of 0.4.0 | 0.22 | Met |
| Its idle CPU | Half of 0.4.0 | 0.37 (0.26, 0.37, 1.3), in the 3 s after the last load | Met in two rounds of three |
| Its memory through 30 minutes of load | Flat, under a stated bound | 209 MB when ready, 530 at minute 8 and 576 at minute 30, with its cache full. The stated bound is 600 MB | Under the bound, but **not quite flat**. [The goal of 500 MB is missed](resident-memory.md) |

Of the further goals, twice Valkey over HTTP was reached (2.0, 2.4, 2.9), and so was a start in about 2 s. Four times Valkey on the stream, half its CPU and its first storm were not.

## What the figures say

**Capacity tripled, and the CPU for a bid only halved.** At 30,000 a second the replicas take 42 µs, which is 0.8 of Valkey's and 3.5 times the prototype's. With the gateway's 17 µs, Gavel takes more than Valkey does.
Valkey decides on one thread, while Gavel has a gateway to parse and answer, so part of the lead comes from using more cores.

**A new cluster spends more CPU than 0.4.0 did.** Its first two storms cost the replicas 344 to 430 µs a bid, and a warm one 138. The difference is about 1.5 s of each ledger's CPU in each storm, which fits the optimising
compiler's [known 2 s and more](warm-up.md#a-recording-in-place-of-the-rehearsal). It was not profiled here. That thread has a low priority, and those storms' p99 was 10 to 18 ms. The line at 30,000 a second comes
straight after them, so it may hold some compiling too. 0.4.0 paid for its warmth before it was ready.

**Pipelined bids stop at 107,400 a second in every round.** At the next rates some got `overloaded`. That is the owner's CPU, and no window. The rates are a fifth apart, which is why the figure repeats.
A later run passed 128,900. At 154,700 the owner's thread was 90 and 94% busy, and the gateway's busiest 68%.

**The driver is near its own limit.** It was full in two lines of the third round, so a faster build needs a driver with more threads.

## The rows that were left

These ran later on the same kind of machine, with three rigs side by side. [The mass close](mass-close.md) and [memory](resident-memory.md) have their own entries.

### The first seconds after a restart

With 10 million bids stored, each of 2,000 bidders has 39 pages of keys, which are read at their first bid. RocksDB needs about 0.3 s for them all. I expected it to be the cause, but over half of the node's thread went on
the pages' generated parser, **in the interpreter**. No bidder in the recording had filled a page. And the JVM multiplies its thresholds by the length of the compiler's queue, which the recorded methods fill as a node starts.

One cluster was filled once, and then killed and started as each kind in turn. A semicolon parts two sittings, and the host was busy in the first.

| | Restart, s | Receipt p99 of the next 3 s at 6,667 a second, ms | Bids that failed |
|---|---|---|---|
| Before | 6.4, 5.7, 2.9 | 2,186, 1,939, 2,350 | 1,133, 1,232, 13,220 |
| Hashes copied out undecoded, and such a bidder in the recording | 2.3, 1.9, 3.0; 2.7, 3.2 | 1,904, 1,843, 1,988; 712, 461 | 2,411, 0, 820; none |
| **That, with thresholds that ignore the queue** | 2.9, 2.5, 3.5 | 440, 228, 309 | None |
| Instead, waiting for the quick compiler, as a gateway does | 4.1, 3.8; 3.9, 3.6, 3.9 | 32, 413; 66, 170, 195 | None |
| Instead, no eager compiling | 2.1, 2.5; 2.5, 2.5, 2.3 | 685, 291; 96, 224, 297 | None |

The first row is from the first sitting, and the third from the second. On a quiet host the first had one run, of 2,346 ms and 6,724 failures. Waiting adds a second to every restart.
The last row is as good as the chosen one or better, but [it slowed a new cluster's first storm](warm-up.md#a-recording-in-place-of-the-rehearsal) when it was tried on both servers. It deserves a trial on ledgers alone.

The profile also showed 70 ms of `BigDecimal`'s initialiser on the node's thread, at the first refusal that names a sum. The recording now asks for such a refusal.

With the new options for the compiler and for memory, a hot lot with 4,000 pages had a receipt p99 of 26, 26 and 25 ms, against 29, 29 and 25 without. Bid-to-screen p99 was 146, 145 and 179, against 180, 157 and 160.

### CPU

At 30,000 a second an entry holds about 60 bids. In one profile the owner spent 22 µs on each: 5 applying it, 9 on the rest of its thread, which is mostly packets and turns, and about 2 each on syncs, RocksDB and compiling.
At 100,000 a second all three replicas together take 24 to 29 µs once warm. So the miss is the cost of entries, and only a longer group would remove it, at the price of receipts.

| Tried | Result | Verdict |
|---|---|---|
| Allowing traps. A limit of 0 also turns off intrinsics, so that each capturing lambda is allocated through JNI | A first storm took 355 to 392 µs a bid, against 424 to 466. Warm, it gained a tenth on a busy machine and nothing on the quiet one | Not taken. What recompiling would cost after a failover was not measured |
| The same with the JVM's usual inlining | 571 and 576 µs in the first storm | Refused |
| Waiting 15 s before the first storm | 398 and 399 µs, against 435 to 513 | So most compiling is set off by the storm, and not by the start |
| Remembering the key filter's last false alarm | A bidder's pages are read once for it, where they were read two or three times. All such reads were 2 to 3% of the thread | Kept, though it is too small to time |

## The storm with pages

[A later entry](storm-by-change.md#the-earlier-runs) has the runs. They took three more rounds of about 175 s, in which the host kept the processors waiting for 5, 10 and 2 s in all. Each rig had its own network namespace.
None of the 18 storms had an error, a violation or a lot that was given time back.

- **The [regression under the pages of 0.4.0](honest-load.md#with-leases-and-flow-control-against-040) is gone.** Receipt p99 was 534, 2,556 and 112 ms, and is now 34, 29 and 21, against the release's 69, 206 and 93.
- **Most of the gain is the server's.** With the same old pages, bid-to-screen p99 fell to about a sixth. The new pages take a further quarter off.
- **It is slower than [the C rig's](joined-streams.md#measured) 105 to 134 ms,** and about 2.5 times the floor that was measured there, against an aim of twice. The load tool is nearly as busy as the gateways, and the floor was not run beside it, so the shares are not known.
- **The archive costs the ledgers 2, 9 and 1% more CPU** at 6,667 bids a second, against an aim of 10%. Those clusters were new, so compiling probably swells both sides and shrinks the share. No cost shows in the storm's receipts.
  Under the steady load their p99 was higher in two rounds of three, by 9 and 20 ms.
- **A feed's reader added 2 to 8 ms to the receipts' p99,** which is about as much as runs differ by. A hung webhook added nothing.

The [baseline](baseline.md), silent clients and a remote store were not run.

## An error that was not a bug in a link

A starved run had logged "Dropping the client" with an `UncheckedIOException`. The suspect was a link's encoder, which throws that if a message outgrows the size that was counted for it. It was not that.
With the old driver, 60,000 pipelined HTTP bids a second on two shared cores gave 115 such lines, as the driver exited. All were Netty's `epoll_ctl` failing with `ENOENT`, when a gateway that had worked off a connection's
backlog asked to read from it again. Those clients had already gone, so the fault is that a routine event is logged as an error.

## The figures that these replace

The storm with pages, before joined streams and with one lane on each gateway:

| | `pages` | `--clients silent` |
|---|---|---|
| Bid-to-screen p50, ms | none, 263, 375 | 184, 98, 98 |
| **Bid-to-screen p99, ms** | none, **832, 1,094** | 396, 202, 214 |
| Receipt p99, ms | none, 46, 84 | 12, 12, 18 |
| Outbid notice p99, ms | none, 270, 780 | 18, 9, 31 |
| Cores used by both gateways | none, 2.0, 2.1 | 1.9, 2.0, 2.0 |
| By the load tool | none, 1.6, 1.8 | 1.5, 1.3, 1.4 |
| The tool's longest stall, ms | none, 6, 7 | 10, 12, 5 |

The host was busy in the first round, and its run with pages was stopped after 85 s with no result.

The next are from shortly before 0.2.0, with larger nodes on the 32-vCPU machine, and are not comparable with the rig above. Larger nodes have not been timed since. An idle gateway took 190 MB on the quick compiler and 320 MB on the optimising one, and has not been measured again.

    RUNS=2 bench/storm all-accepted --watchers 0 --retries 0 --bidders 193 --seconds 2 --bids 200000 --turn 4

Each row is three new clusters with two runs each. `--bids` is twice the offered rate.

| Settings | Offered | Accepted | Receipt p99, ms |
|---|---|---|---|
| Default, which here is four cores a node | 80,000 | 78,852 to 79,700 | 12, 12; 13, 12; 14, 13 |
| `GAVEL_CORES=8` | 100,000 | **99,641 to 99,939** | 12, 8; 10, 10; 12, 9 |
| `GAVEL_CORES=8`, `--turn 2` | 280,000 | 242,306 to 252,929 | 88, 26; 63, 29; 59, 113 |

The other bids were overtaken by higher ones, and refused. Only nodes with six cores or more ran the optimising compiler then.
