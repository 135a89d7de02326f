# Ways to send a lap

**Problem.** In [the full storm](where-the-time-goes.md) the median broadcaster shows 36,000 states a second, and a bare loop on the same machines writes 75,000. A p99 of 350 ms needs about 45,000 from the *slowest* one.
The guess, from [a fit to two points](broadcasters-first-storm.md#what-the-time-goes-on-now), was that a quarter of the machine goes on waking its tunnel for a few packets at a time, and that another way of sending would win that back.

**The guess was wrong. No way of sending gained over a tenth, and the product keeps its own.** The code is in [experiments/ways-to-send](../experiments/ways-to-send).

## The roofline

These are three broadcasters in one full storm, at `39767959`. Each had 1.4 busy cores, and its host took most of the rest.

| Of the busy time | % | µs a state | Who could shorten it |
|---|---|---|---|
| The tunnel, with the clients' acknowledgements and the virtual device | 45 | 18 | Only fewer or larger batches |
| The lane's system calls, which are nearly all `send` | 21 | 8 | Batched submission |
| BoringSSL, with handshakes | 8 | 3 | |
| The sweep's Java | 6 | 2 | |
| All other Java: bids, reads, joins, tokens and the links | 11 | 4 | |
| The C library, the JVM's threads, and the measuring itself | 9 | 3 | |

No symbol has over 3%, and the largest are those that first touch a socket's or a connection's memory. **With no Java and no TLS at all, the rate would rise by only a third,** to about 48,000 on the median machine.
So the aim could be met only in the first two rows. Decoding the owner's updates is under 0.6%: a lane got 468 of them, and wrote 150,000 times.

## The question for separate machines

Does the tunnel get cheaper when packets reach it in larger batches, and can that be had without a longer queue? The rig's tunnel costs the same for every packet, so it cannot say.

Machines differ twofold and change by the minute, which had drowned every earlier comparison. So each broadcaster **changed its setting every half second within one storm,** in a shuffled order, and a setting is judged against that machine's own mean.
Eight two-core broadcasters had 12,500 pages each and 1,500 bids a second between them, for 40 s. They wrote 27,000 to 62,000 times a second. So long a storm has few redials. No promise was broken, and the trial cost 21 core-hours.

| Writes, against the machine's mean | First storm | Second | A bid's time inside the broadcaster, ms | The rig, three storms |
|---|---|---|---|---|
| **As it is:** 256 writes together, 8 pings queued | 0.99 | 0.97 | 19, 19 | 0.98, 0.99, 1.02 |
| 1,024 together, 32 pings | 1.10 | | 25 | 1.07, 1.05, 1.08 |
| Half as many pings | 0.96 | | 19 | 1.02, 0.97, 1.00 |
| All are copied in with `MSG_MORE`, and then all pushed | 0.91 | | 18 | 0.96, 0.98, 0.92 |
| A second thread sends half of each batch | 0.97 | | 18 | 1.00, 1.02, 0.99 |
| It sends while the lane reads and composes | 0.96 | | 19 | 0.95, 1.05, 0.89 |
| The same, in the idle class | 0.94 | | 18 | 0.92, 0.98, 0.94 |
| Runs of 128 to one address, for 32 | 1.02 | 0.94 | 18, 19 | |
| Runs of 256 | | 0.96 | 18 | |
| All of an address in one run | 0.94 | | 16 | |
| io_uring, 256 sends a call | 1.00 | 1.01 | 19, 19 | 0.99, 1.05, 1.08 |
| That, with the lane pinned to one core, and to the other | 1.03, 1.07 | | 19, 17 | |
| io_uring on the second thread, 64 a call | 1.03 | | 18 | 1.05, 1.02, 0.98 |
| io_uring and runs of 128 | 1.05 | 1.01 | 17, 18 | |
| That, on the second thread | | 1.06 | 18 | |
| That, on the lane, with 512 together and 16 pings | | 1.03 | 23 | |
| That, with 128 together and 4 pings | | 1.00 | 15 | |

The standard error is 0.02 to 0.03 on separate machines, and up to 0.05 in the rig. Some pages connected late for the second storm, which spoils its screens' times but falls on all settings alike.

- **Every setting filled the machine:** 1.44 to 1.52 busy cores, but for whole addresses, where one slow reader holds all the pings. A second thread only spends the same quota elsewhere.
- **io_uring does what was hoped, and it matters little.** The kernel does not preempt the call, so the tunnel finds a whole batch, and switches fell from 0.29 and 0.33 a write to 0.21 and 0.25 with the longer runs. That bought 4 to 6%.
  So the tunnel's cost is mostly for each packet. Its largest symbols are where an acknowledgement finds its socket cold.
- **The last row breaks the trade with receipts, a little.** It writes as much as today, and the clients' receipts in each tenth of a second had a p99 of 57 ms against 64.
- **Why that is not the product.** It gains 3% and 7 ms. Netty's ring is tied to an event loop of its own, so this one is made of raw system calls. Containers commonly forbid them, so `send` would stay as a second path.

## What stands in the way

A state is one packet out and one acknowledgement in, on which the bare loop spends 19 µs. A broadcaster's kernel and tunnel spend 26, with the packets of bids and redials. A server cannot ask TCP for fewer acknowledgements, and a lap outlasts any client's delay of them.
What is left to gain is spread over rows of a few percent each, so 350 ms at p99 needs about half as many pages on each of these machines, or a network that is not on their cores.
