# Fan-out

## The problem

Throwaway prototypes measured before the build put one core at about 120,000 socket writes a second, nearly all of it in
the kernel. Telling 12,500 watchers once takes 100 ms or more, and the hot lot changes thousands of times a second. So
bid-to-screen is the time of one lap of the watchers, and the gateway's job is to add as little as it can to a lap, and
to keep receipts from waiting for one.

## How it was measured

With `experiments/fan-out`: one lane pinned to one core, 12,500 watchers on loopback, a stand-in owner, and the first 3 to
6 s storm of a fresh process, at 300 winning bids a second unless stated. The floor is a C loop of `write()` calls,
driven by the same client in the same rounds.

**All figures here are rough.** The 32-core VM was shared with builds, at a load average of 3 to 45, and the floor's own
p99 moved between 121 and 209 ms. Differences under about 20% mean little unless they repeated. The watchers were not
signed in. TLS was [measured later](tls-and-five-replicas.md).

| Final settings, five rounds | Gateway | Floor in the same rounds |
|---|---|---|
| Bid-to-screen p99, ms | 247, 244, 258, 194, 193 | 144, 209, 155, 161, 162 |
| Receipt p99, ms | 4.8, 5.2, 9.4, 7.8, 9.2 | 4.4, 2.3, 5.6, 1.4, 5.6 |
| Admitting 12,500 | 3.1-4.0 s | 1.6-2.5 s |
| Resident memory for each connection | 3.3-3.6 KB | |

That is 1.2 times the floor in three rounds and 1.7 times in two, so the goal of 1.2 is not shown. The first two rounds
predate the fix under "A small send buffer" and had a longer rehearsal.

## A queue of sockets that are behind

The plan was a cursor rolling over each lot's array of watchers. That has to search all of a socket's lots at each
visit to write them together, and visits sockets that need nothing. It was not built. Instead, a watch that is up to date
is parked with its lot. An update moves only the parked watches to their sockets' due lists, and those sockets to the back
of one queue for the lane. Under constant change the queue is the rolling cursor, an update costs only as much as was
written since the last one, and a slow reader is simply absent until its socket drains.

The price: a quiet lot's watchers wait up to one lap behind a hot lot's. A second queue for small audiences would
lengthen the hot lot's lap by whatever share it was given, and was not tried.

"Bidders first" cannot mean that everyone who has bid gets every version first, since in a storm that is everyone. What
skips the queue is an answer, the first state at or after it, and whatever goes to a leader or an ex-leader.

## Wrong guess: the Java side is free

The first version made 31,000-52,000 writes a second under ZGC and 50,000-66,000 under Serial, against the floor's
82,000-128,000 (at 1,000 bids a second). `perf` put 21% of the time in compiled Java, and the top entries were methods
that do almost nothing but touch a connection's objects for the first time in a lap. The largest was asking a channel for
its allocator. A lap evicts everything, so the cost is in cache misses. The sweep now fills one buffer for each lane,
allocates nothing, and compares a hash before it fetches a bidder's name.

| Writes a second, in pairs of runs | | | | | |
|---|---|---|---|---|---|
| Straight to the socket | 73,500 | 76,200 | 61,900 | 57,100 | 58,000 |
| Through Netty's pipeline | 58,400 | 55,800 | 57,900 | 48,600 | 43,500 |

The pipeline is still used for what a socket will not take at once, for TLS, and off Linux.

The kernel's part did not move. With 60-byte frames the floor made 81,800 writes a second, and with Reno in place of BBR
86,300, against 65,000-99,000 for 200 bytes and BBR over the afternoon. So the frames stay plain JSON. One run each.

## Slices

| Slice | Bid-to-screen p99 | Receipt p50 |
|---|---|---|
| 0.1 ms | 185 ms | 0.9 ms |
| **0.4 ms** | 176 ms | 1.1 ms |
| 2 ms | 249 ms | 4.2 ms |
| A whole lap | 449 ms | 224 ms |

One run each. A receipt waits for a slice twice, on the way in and on the way out, and longer slices bought nothing.
Slices are timed rather than counted, because a TLS write or a socket with many lots costs more than a plain one.

## The compiler and the rehearsal

With the optimising compiler on, the first storm's p99 was 553 and 444 ms, against 196 and 176 ms with C1 alone, and
admission took 7.3-7.6 s against 3.2 s: it shares the one core, and is still compiling long after a short rehearsal. So
gateways run C1 alone. The cost is in bids: once warm, 60,000 took 0.93-1.29 s of CPU under C1, and 0.85-0.86 s in the last storms
under C2. The profile of a bid is flat, with JSON the largest part at 17%.

| Rehearsal | Start, on one core | Receipt p99 in the first storm |
|---|---|---|
| None | 0.9 s | 76 ms |
| One round | 1.6 and 3.0 s | 6.3 and 5.8 ms |
| 250 ms | 2.2 and 2.3 s | 5.9 and 7.1 ms |
| 700 ms | 2.9 s twice | 4.8 and 5.2 ms |

Most of the gain is from running each path once, which loads its classes. The rehearsal lasts 300 ms. It uses a real link to
its stand-in owner, so that it warms the same classes that real bids will use.

## The collector

| Collector, last three rounds | Bid-to-screen p99 | Receipt p99 | Worst receipt | Resident, a connection |
|---|---|---|---|---|
| ZGC | 177-249 ms | 5.6-8.5 ms | 16-17 ms | 10.1-10.3 KB |
| G1, 16 MB young, survivors copied twice | 205-298 ms | 34-69 ms | 48-97 ms | 5.2-5.3 KB |
| **G1, 16 MB young, copied once** | 193-258 ms | 7.8-9.4 ms | 27-37 ms | 3.3-3.6 KB |

A connection keeps about 1.6 KB of heap. ZGC's resident figure is the handshakes' garbage. It has the better receipts, but
misses the memory target, and one of its major cycles took 0.6 s on the lane's core. Serial had the smallest footprint
(1.8 KB) and fast laps, but one run with its default young generation held a receipt for 220 ms, and it has no concurrent way to
collect the old one. G1's weak point is admission: it pauses 15-35 ms about three times a second while 4,000 connections a
second arrive.

Young pauses in a storm were 16-22 ms with almost nothing surviving. The suspect was card marks, since each lap stored
references in every watch and screen. Skipping stores of an unchanged value brought them to 9-15 ms, a smaller gain
than expected and within reach of the noise.

## Wrong guess: a small send buffer

A slow reader should skip versions, not read old ones from the kernel, so streams first had `SO_SNDBUF` set to 32 KB. The
watchers' figures looked fine. But one bidder could get only about 8,500 bids a second through, with the gateway mostly
idle and updates arriving 30 times a second. A loopback segment is 64 KB, so the buffer held one, and each waited for a
40 ms delayed ACK. `TCP_NOTSENT_LOWAT` limits only what is unsent. With it the same connection took about 50,000 a second.
Off Linux the option does not apply, and a slow reader lags by as much as the system's send buffer holds.

## Floods

A fixed low rate would refuse honest bursts, so a client that is ahead is not read instead. Each turn reads at most 16 KB
from a socket, and an allowance pauses it after two seconds' worth. With one client sending pings as fast as it could,
which got 6,200 answers a second, bid-to-screen p99 was 240, 264 and 267 ms, against 244, 260 and 250 ms without it.
Many anonymous connections each have their own allowance, so a limit for each address is left to the load balancer.
