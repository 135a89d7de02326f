# Bids go first at a gateway's door

**Problem.** At full size, after an outage of the ledgers, errors took 5.3 and 5.5 s, where 3 s are promised. Receipts' p99 came 8 to 17 s after the first receipt.

**The rig** has one gateway with one lane on 0.3 of a core, a broadcaster with 3,000 pages, and 1,000 bidders with 10,000 bids, over TLS. That is one gateway's share of the full storm's bids.
The ledgers are killed in mid-storm and started 3 s later. The machine was very busy, so its times are hints. It gave 5,469 ms in its first run.

## Where the 5.5 s went

- **At the door.** A browser opens a connection for each bid that waits, so 3,500 came in the second after the streams' first `no_quorum`. The lane began two or four handshakes a turn, however long its turns were.
- **The deadline began afterwards,** so a bid that had waited 3 s for its handshake could wait 2.3 s more.
- **The figure was only the load tool's patience.** It gives an attempt up after 5 to 5.5 s. Most of that second's connections were never served, and counted as `disconnected`.

## The limit

A handshake and its connection cost the rig's lane about 0.55 ms, of which the key exchange is nearly half, and a request about 0.12 ms. So 0.3 of a core makes about 500 handshakes a second at best, and 3,500 need 7 s.
No order of work serves such a burst in 3 s. The door can only choose whom to serve, waste nothing, and tell the rest in time.

**A wrong guess** was that a page's bid and its 503 were costly. They already skip the HTTP codec, and were left alone. So was the preflight, which the load tool does not send before a bid.

## Telling a bid from a stream

Nothing was thought to tell them apart before the handshake. These are the hellos that real clients sent:

| | Protocols offered for a stream | For a request | Takes compressed certificates | Offers encrypt-then-MAC |
|---|---|---|---|---|
| Chromium | `http/1.1` | `h2`, `http/1.1` | Yes | No |
| Firefox | `h2`, `http/1.1` | The same | Yes | No |
| Node | `http/1.1` | The same | No | Yes |
| Python | | `http/1.1` | No | Yes |
| curl | | `h2`, `http/1.1` | No | Yes |

So Chromium's streams can be known, and everything else is taken for a possible bid. Safari was not at hand. A stranger can pose as either, and gains only a place in a line that was open to all before.
The hello must be read anyway, so reading it early costs one copy. The load tool's streams now offer what Chromium's do.

| Option | |
|---|---|
| A port or a name for bids | Not built. It alone would help in the kernel's queue, but needs new settings at every balancer and in every page |
| A mark in the session ticket | Not built. A bidder who has bid only at a broadcaster may have no ticket from a gateway |
| The oldest and the newest, with no bound | It stranded those in the middle, for longer than their clients waited |
| **Two lines, and a bound on the one that may hold bids** | Chosen |

Streams go oldest first and are never turned away, since a page that dials again only adds work. Requests go newest first in a jam. As many get in either way, but these have their whole deadline left.
A reset is the only error that a client can be given without a handshake. The load tool counts it as `disconnected`, outside its slowest error, so the slowest reset is given below too.

## Each step

| The rig, alternately | Slowest error, ms | Receipts' p99 less the longest gap, s |
|---|---|---|
| Before, with the earlier load tool | 5,469 | 6.4 |
| Two lines with slices of time, a reset after 1.6 s, and the wait counted in the deadline | 3,161, and a reset 2,577 | 1.5 |
| Before, with pages that keep away from gateways | 5,440; 5,248 | 1.6; 2.6 |
| That step and 256 accepts a turn, with those pages | 2,907; 3,126 | 1.2; 2.5 |

The parts of the first step were not timed apart. In the first pair the ledgers had two cores before and three after, which flatters its receipts. With the newer pages the receipts show no clear gain, since streams then carry most waiting bids.
The last run had 69 violations, and one of the crowds below had 42. Both stopped waiting for closes after 8 or 25 s, while a jam can keep lots open for longer. That is the likely cause, but their lists were not kept.

**At full size** that first step, among other changes, gave a slowest error of 3,066 ms and receipts 1.6 s after the first. The slowest resets took 2.9 to 3.6 s, or about twice the bound.
That fits a bid that waits in its browser for one of six connections to be reset, and then for its own. So **the bound is now 1 s,** and two such waits and a late request's 0.7 s come to 2.7.
A bidder with over a dozen waiting bids can wait three times or more. After a restart of every server, with the gateways jammed for over 30 s, some errors still took 4.5 s.

**With the final door at full size,** one run each, a power cut's slowest error was **3,323 ms, so the aim of 3 s is missed.** Only attempts from the 1.5 s in which the door was fullest took over 3 s, and they were not traced further. Its receipts' p99 was 1.7 s more than the longest gap.
After a restart with 2 million timers, receipts' p99 was 12.2 s, and no error came but refused or reset connections.

**Accepting 256 a turn** in place of 64 is by reasoning: a connection in the kernel's queue is neither ranked nor timed. The rig's queue overflowed with neither, so it shows no gain.

## Three mistakes

- **One handshake a turn while earlier arrivals waited.** That was meant to finish work before starting more. At full size, pages that were still loading kept both gateways' reads queued, and they decided under 200 bids a second over HTTP and reset the rest, with no fault.
  The rule is inferred to be the cause from those rates. It now holds only for streams, and requests get 8 ms of every turn. The rig had no such reads, and missed it.
  The next plain storm at full size had no jam. Accepted bids' receipts took 54 ms at p99, and none on a stream over 121. But those over HTTP took 41 ms on average and up to 229, so the p99 of all was 181 ms. The gateway's lane ran 65% of the time, with only the quick compiler's code.
- [A connection that closed at the door stopped its gateway](bugs/closed-newcomer-stopped-a-gateway.md).
- [One slow client looked like a jam](bugs/slow-hello-moved-ends.md).

## Gateways alone

One two-core gateway had 12,500 pages and 2,000 bids, and every server was restarted. Each row is one run, with pages that dial eight or nine times and ledgers that were short of cores.

| | Slowest error, s | Receipts' p99, s | Pages are current, p99, s | The owners were back, s |
|---|---|---|---|---|
| Before | 5.4 | 28.9 | 33.3 | 11.8 |
| The first step | 2.8 | 20.2 | 26.0 | 15.7 |

In `bench/arrivals crowd`'s workload, 12,500 pages join 6,000. A request on a new connection, made once a second meanwhile, took at most 159 ms.
**The crowd itself is no quicker.** It was current at p99 in 14.2 s before, and in 11.5, 13.3, 17.5 and 21.0 after. A broadcaster on the same busy cores took 11.5 s, against 3 on an idle machine, so this rig cannot show the gap between them.
A page cost the lanes about 1.2 ms here, and the sweep is given a third, so the limit is about 11 s. In one run the rate halved after 6 s while the sweep's share doubled, which was not traced.

The broadcaster's queue was not shared. It has only streams, no Netty channels, and a thread for hellos. That thread and its delayed acknowledgements were not tried at a gateway.

## What stands in the way

- 300,000 pages of 0.7.0 sent each gateway about 25,000 connection attempts a second more than it could accept. The kernel drops a bid's with the rest, and only [newer pages](../docs/stream.md#in-a-crowd) avoid that.
- Reads on new connections, and Firefox's streams, share the bids' line.
- A gateway still opens its port only once it can answer. Until then a refused connection is the prompt error.
