# A process that only shows prices

**Problem.** Every close waits for the slowest sweeping gateway, and a throttled gateway spends much of its time on other things than prices. A prototype with no ledger or limits, which sealed in C, came within 1.1 times a bare loop.
This is the first attempt at the real thing. It is in [experiments/broadcaster](../experiments/broadcaster), and none of it is in the product.

## The design

One thread runs the gateway's `Router`, `Fanout` and `Session` on bare sockets in Netty's epoll loop, with the quick compiler alone. BoringSSL makes every record, called directly, so no key leaves it.
It stays in the state `starting`, in which it asks for no lease. Standings and notices come from the states alone, so it gives them too. Bids, reads and other HTTP get 421 `use_gateway`.

**Flat audiences.** An array and a cursor for each lot would write a page once for each of its warm lots, so that was not built. Instead each screen has a seat, one cursor rolls round the seats, and a lot's plain onlookers are a bit set.
One write still carries all of a page's lots. Screens that watch a sale's current lot, or have not joined, take the old path.

## The roofline and the storm

At a quota of one core the bare loop wrote 60,400 to 67,100 times a second, which is about 15.5 µs a write with the tunnel's 9 to 10. Its p99 was 198 to 220 ms in nine runs.
These are first storms of 12,500 TLS pages, some flaky, on an otherwise idle 32-core machine with five rigs side by side. The pages were a C program that checks only that no version goes back.

| Rig | Server | Bid-to-screen p99, ms | Thousands of writes a second |
|---|---|---|---|
| 1 | Gateway | 303, 411, 332 | 45.8, 42.3, 44.0 |
| 1 | With flat audiences | 310, 343, 336 | 45.4, 44.6, 43.4 |
| 2 | Gateway, with bids and reads | 336, 301, 331 | 41.4, 43.9, 42.3 |
| 2 | With flat audiences | 333, 388, 377 | 44.4, 41.5, 37.3 |
| 3 | Broadcaster, old sweep | 324, 285, 301 | 42.3, 46.6, 44.9 |
| 3 | With flat audiences | 261, 297, 300 | 50.2, 44.2, 47.0 |
| 3 | And in order of address | 283, 261, 250 | 48.7, 50.9, 51.6 |
| 4 | Prototype | 226, 233, 213 | 59.1, 58.4, 61.9 |
| 4 | Broadcaster, flat | **726, 837,** 271 | 37.7, 39.6, 50.1 |
| 5 | The same with the Serial collector | 278, 265, 288 | 49.6, 49.9, 46.0 |
| 5 | The same with the optimising compiler | 1,176, 1,016, 1,202 | 19.3, 19.9, 18.7 |

- **The wrong guess was that flat audiences would gain the gateway a good part of the prototype's quarter.** They gained nothing, and with bids they were slower in two runs of three. So they stay a patch.
- The broadcaster usually took 1.3 to 1.5 times the floor, and twice about 4 times. Those two were not traced.
- Its thread takes 9 to 11 µs a write, against the prototype's 6 to 6.5. How much of that is BoringSSL's sealing was not measured, and that decides whether records should be taken over.
- Order of address looks better, but the ranges overlap, it always ran last, and this tunnel does not batch by destination. Only separate machines can judge it. The patch also leaves a small audience with no probes.

## Arrivals and memory

| | Gateway, flat | Broadcaster | Prototype |
|---|---|---|---|
| 12,500 arrive at a quota of 1.5, s | 16.2, 15.7, 15.6 | 13.6, 14.4, 12.4 | 7.5, 6.9, 6.3 |
| The same with Serial, compiling at a tenth of the counts | | 11.5, 10.7, 10.0 | |
| 12,500 join 6,000 in a storm: p99 until current, s | 16.0, 15.3, 14.1 | **over 16,** 13.2, 12.7 | 7.5, 7.4, 7.3 |
| The client's errors in those runs | 13,943, 12,088, 12,244 | 7,796, 9,098, 6,466 | 0 |
| 543 join a storm at a quota of 1: p99, ms | | 687, 1,222, 724 | |
| Peak resident memory with 18,900 pages, MiB | 619, 621, 617 | 432, 436, 436 | |
| The same with Serial | | 395, 395, 395 | |

The errors were not traced. The client counts a dial that finds no file as one, and it dialled over 60,000 times, but it also counts a version that goes back.

A page costs the broadcaster 0.8 to 1.0 ms to admit, against the prototype's 0.5. In a profile on a busy machine, the handshake was a third and signing in a fifth.
A `BidderWatch` takes 112 bytes and its map entry about 35, so 49 watches a page are about 135 MB. The goal of 200 MB needs quiet watches to have no object.

## How a watcher would bid

| Way | What it needs |
|---|---|
| A second stream | Nothing more here. The page must merge both streams by version, since a receipt raises the floor only on its own stream, and must take standings from the newer. A first bid waits for a handshake |
| Passed on | A `BidEntry` for `Sessions`, and an end to `starting`. Then `Input` must tell `Intake` what is unread, as `InputScheduler` does, and the lane holds leases. Reads need an `Api` or a link to a gateway |

## Not done

It has not been checked with slow readers, a killed owner, browsers or bad frames, nor that closes ignore it. It has no metrics, no PROXY header, no drain of `/readyz` and no plain HTTP. Its frame and request readers have no tests.
