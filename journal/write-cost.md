# What a write costs, and what the gateway adds

## The problem

Bid-to-screen is one lap of writes. On one core the gateway's lap was 1.5 times a bare C loop's, and in the full storm on
one machine its p99 was 327 to 448 ms against an aim of 250. Either the kernel's part or ours had to shrink.

Everything here ran on a 32-vCPU AMD EPYC virtual machine whose speed moved by a third from minute to minute, and builds
ran on its other cores. So the kernel's options were timed in alternate laps of one process, and the gateway's by the share
of its core's `perf` samples that fell inside `send`. Latencies from single runs are given only as a hint.

## The kernel's part does not move

With [experiments/write-cost](../experiments/write-cost). A plain write took 8 to 13 µs.

| Change | Time, as a share of plain |
|---|---|
| None | 0.99 to 1.01 |
| io_uring, with registered sockets | 0.98 to 1.03 |
| Reno or CUBIC in place of BBR | 0.98 to 0.99 |
| 40 bytes in place of 230 | 0.97 to 0.98 |
| An IPv6 socket, epoll, or `TCP_NOTSENT_LOWAT` | 0.98 to 1.00 |
| A random order | 1.05 to 1.07 |

Two wrong guesses. io_uring seemed to save 18% when it ran in separate processes, and that was the machine's mood. And the
flat profile looked like cache misses, but 100 sockets, which stay in cache, still cost 8 µs a write. It is instructions:
the packet, its delivery and its acknowledgement, under this kernel's guard on every return.

With 24 bare loops at once, each sharing a core with its reader as `PIN=1` does, the quickest, middle and slowest laps were
147, 175 and 196 ms. One alone took 132. So the full storm cannot beat about 200 ms here, even with a free gateway and free
watchers.

## The gateway's part

A first storm, 12,500 watchers on one core, with a 24th of the bids:

| Build | In `send` | Compiler and interpreter | Netty | The sweep's own code |
|---|---|---|---|---|
| Before | 73% | 6.7% | 3.4% | 4.4% |
| Fewer pings ([pacing.md](pacing.md#fewer-pings)) | 72%, and 3% idle | 6.7% | 2.9% | 4.8% |
| Compiling at a tenth of the usual counts | 76 to 78% | 2.6 to 3.9% | 2.1% | 4.7 to 5.2% |
| **And 40 more rounds of rehearsal** | 77, 78% | 0.9, 2.2% | 2.3, 3.4% | 4.7, 5.2% |
| Lost: reading 16 screens ahead, so that their cache misses overlap | 78% | 3.5% | 2.5% | 4.1% |
| Lost: the Serial collector | 78% | 3.1% | 2.3% | 4.5% |
| Lost: the optimising compiler, after 40 s to warm up | 41% | 44% | 1.8% | 2.6% |

A lane takes about 280 bids a second, so most of a bid's path reached the usual 200 calls only during the storm, and
was compiled on the core that was sweeping. The extra rounds first ran before the gateway listened. That cost 0.2 to 0.3 s
of every restart, so they now run afterwards.

One collection in a storm took 46 ms, and had grown the heap from 308 to 525 MB: admitting the watchers had kept the collector busy
enough for G1 to expand. Each later page then had to be faulted in. `GCTimeRatio=1` stops that. A collection in a storm
still takes 10 to 17 ms, and about two gateways in five have one.

Not built: a flat array of descriptors for watchers of a single lot. It could save most of the sweep's 5% and its barriers,
but would be a second path for promise 2, and real pages watch several lots.

## TLS had more to give

TLS is the default beyond loopback, and its writes went through Netty's pipeline. The lane now calls the connection's engine
and the socket itself, and uses the pipeline only for what the socket will not take. Two alternate pairs, 12,500 watchers:

| | Through the pipeline | Direct |
|---|---|---|
| In `send` | 47, 48% | 58, 60% |
| In Netty | 21, 21% | 8, 8% |
| In the collector | 1.6, 2.0% | under 1% |
| Bid-to-screen p99, ms | 252, 217 | 205, 191 |
| Receipt p99, ms | 32, 39 | 14, 14 |

So a write costs a fifth less. The receipts' long tail under TLS, which had not been explained, went with the pipeline's garbage.
About 11% is in BoringSSL. If Netty ever had a record of its own waiting for a full socket, a direct write could pass it; the
client would then fail the record's check and reconnect.

## Composing 32 writes, then sending them

On a later machine, whose plain write takes about 6 µs, the gateway's p99 was 0.55 to 0.57 of nchan's and the bare loop's 0.41 to 0.46.
Reaching a half needed a tenth off the lap, and 16% of the core was outside the kernel. The guess was that each trip through the
kernel pushed the sweep's code and objects out of the caches. So a batch composed 32 sockets' frames and then sent them all, with and
without first touching those sockets' objects in three tight loops, so that the misses could overlap.

| Sweep | In the kernel | In compiled Java |
|---|---|---|
| **One write at a time** | 83.9, 83.8% | 12.1, 12.5% |
| 32 at a time | 84.1% | 12.2% |
| And touched ahead | 83.6% | 12.8% |

The time only moved between methods. The sweep's own classes are 5% of the core. The other 7% is spread over some 1,000 updates and
833 bids, each of which meets cold caches, and no library has over 1.2%. The change was dropped, and the aim is not met.
