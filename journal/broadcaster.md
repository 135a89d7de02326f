# A process for showing prices to a crowd

**Problem.** Every close waits for the slowest sweeping gateway, and a throttled gateway spends much of its time on other things than prices. A prototype with no ledger or limits, which sealed in C, came within 1.1 times a bare loop.
The targets were 1.4 times that loop and 1.1 times Bun at a quota of one core, 400 MB for 19,000 pages, and 4.5 s for 12,500 pages to join 6,000 on two cores. **The last two are met, and the first two are missed.**
[Bidding at a broadcaster](bidding-at-a-broadcaster.md) and [separate machines](broadcasters-on-separate-machines.md) have their own entries.

## The design

Each lane runs the gateway's `Router`, `Fanout` and `Session` on bare sockets in Netty's epoll loop, with the quick compiler alone. BoringSSL makes every record, called directly, so no key leaves it.

| Choice | Why |
|---|---|
| Netty parses requests and PROXY headers | A decoder for each connection cost about 20 µs in a profile, so a lane has one, and replaces it after any request that does not end cleanly |
| Frames have a reader of their own | Netty's needs a pipeline for each connection. A test feeds both 5,000 split and damaged conversations |
| No optimising compiler | With it a first storm took 1,176, 1,016 and 1,202 ms, against 265 to 288 |
| A prepared cache | It came after the runs below. See [the first storm](broadcasters-first-storm.md) |
| G1, not Serial | Serial saved 40 MB and little time, but a full collection stops a lane that holds leases. One by G1 on a single thread took 258 ms with 18,900 pages |

## The storm

These are first storms of 12,500 TLS pages at a quota of one core, with 250 redials and 300 changes a second. The pages were a C program that checks only that no version goes back, and it counted no error.
Five rigs ran side by side on an otherwise idle 32-core machine, in three rounds of new clusters. The bare loop's p99 was 198 to 209 ms.

| Place in its rig's turn | Server | Bid-to-screen p99, ms |
|---|---|---|
| First | **The broadcaster,** on three rigs | 320, 309, 302; 304, 333, 294; 319, 318, 306 |
| Second | With an object for each watch | 276, 292, 286 |
| Second | With a confirmation for each lot | 270, 286, 287 |
| Third | Not in order of address | 272, 283, 289 |
| Third | With objects, and the collector's old flags | 265, 288, 285 |
| Second | Bun, which only relays, at 60,000 writes a second | 233, 254, 237 |
| Third | Bun at 52,000 | 244, 246, 244 |
| First | Guests with no token | 283, 299, 291 |
| Second | With 280 bids a second, and two reads after each | 413, 421, 423 |
| Third | Two lanes | 312, 350, 427 |
| First | Every page joins again within a second, one lot further on | 958, 1,058, 896 |
| Third | One change after a quiet second, until 99% have it. The quota may have ended before the last of each three | 219, 269, 215; 255, 261, 204; 238, 248, 220 |

So the worst run is 1.65 times the floor, and 1.3 times Bun's worst. With 20 more lots changing at 300 a second between them, two storms on a busy machine took 396 and 361 ms, beside a floor of 188.

**The runs' order was a mistake.** The broadcaster always went first, when its cluster was cold and all five rigs were in step, and every variant that lacks one change beat it by about a tenth.
They agree with each other, so the likeliest reading is that no change below moves this p99 by more than the noise, and that a later place is worth that tenth. This was not timed again in the other order.
Before these changes the broadcaster took 250 to 324 ms. Order of address can gain nothing here, since this tunnel costs the same wherever a packet goes.

### Where the time goes

| µs a write, from a profile on a busy machine | Bare loop | Broadcaster |
|---|---|---|
| The tunnel | about 9.5 | 10 |
| `send` | about 5 | 5.1 |
| Sealing | | 2.0 |
| The sweep's Java | | 0.6 |
| Redials, the links and timers | | about 2 |

- **Sealing is a tenth, and stays with BoringSSL.** About a fifth of it is the cipher. Most of the rest looks like cache misses along BoringSSL's pointers: 0.3 µs go to one load in `BIO_get_data`.
  Huge pages for `malloc` changed it from 0.43 of `send` to 0.39, which is within the noise. The JDK's cipher has no intrinsics under the quick compiler.
- **Redials cost as much.** With none, two storms took 235 and 212 ms, beside a floor of about 195. Each is a handshake, a token and a join in code that the sweep has pushed out of the cache.
- **The wrong guess was that the sweep's objects mattered.** Twice now, taking them away has gained no time that could be measured.

### Two runs at four times the floor

The first attempt had runs of 726 and 837 ms. In a storm of 18,900 pages, G1's log showed a marking that began just as the storm did, for `CodeCache GC Threshold`: a storm's first moments compile a little more code, and the JVM then looks for some to unload.
That marking ran for 181 ms, on the quota, and the first attempt's heap was nearly three times as large. A like first storm took 292 ms and its second 193.
The threshold is now out of reach, and the heap starts large enough to need no marking. Three runs with the old flags did not show the fault, so this is the likely cause and not a proven one.

## Arrivals and memory

| Three new clusters each | Before | Now |
|---|---|---|
| `BROADCASTERS=1 bench/arrivals crowd`: p99 until current, s | 9.0 to 10.2, on a gateway of 0.6.0 | **3.6, 3.2, 4.3** |
| Bid-to-screen p99 meanwhile of those who were there, ms | | 273, 321, 323 |
| Receipt p99, and close lateness p99, ms. No promise was broken | | 54, 37, 79, and 22, 14, 73 |
| The same crowd through the tunnel, on two lanes, s | 12.7 to over 16, on one | 9.4, 8.4, 10.2 |
| On one lane, which is the default there | | Over 12 in each |
| Peak resident memory with 18,900 pages, MB | 473, 475, 473 with objects | **301, 300, 300** |

- A page takes the lane 340 µs to admit on a quiet machine, and 700 to 1,000 beside four other rigs, where Bun's bare handshake and upgrade take 280.
  In a profile the handshake is nearly half of reading a newcomer, its token 14%, the rest of its join 18%, and its request 11%.
- An arrival is still about ten packets each way, with the beats while others arrive. Sending `signed_in` with the first states would save one each way, but would hold it for the owner's answer.
- The first attempt's thousands of client errors were its own limit on files. Counted apart, only dials that found no file remain, none with a third process, and no version ever went back.
- The goal of 200 MB is out of this design's reach. A JVM with 100 pages takes 143 MB, the pages' live heap is about 60 MB, and their thread's `malloc` arena, which is mostly BoringSSL's, as much again.
