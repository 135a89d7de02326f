# Arriving

## The problem

In 0.4.0 a crowd's arrival was a collapse. A separately written rig sent 12,500 pages, within a second, to a two-core gateway that had 6,000. They took 42 to 44 s to be
current, and dialled eight times each. Through the guide's HAProxy one got in. Each page cost 1.2 to 2 ms, of which the handshake was a seventh: it sent 52 messages, got
96 back, and read twice over HTTP.

**The floor** is the handshakes. A full one with P-256 and ML-KEM took 0.35 ms in a profile, so 12,500 need 2.2 s of two cores. In a storm the sweep is owed half of each lane,
which makes that 4.4 s.

## What a page does now

| Change | Why this way |
|---|---|
| One `join`, short updates, and no pings while it hears the time | An update whose time is 300 ms from the page's clock causes a ping. That one rule finds a backlog, a clock that a slow first pong set wrong, and a step in the shard's time |
| Bids and reads go on the stream | Copies and retries stay on HTTP, since they must reach another gateway. A crowd's reads are never copied: that would add a handshake and a preflight just when gateways are short of time |
| It pings 100 ms after an unanswered command, and copies 200 ms later if it hears nothing | A pong does not put the copy at 700 ms off, because a gateway that is cut off from the ledgers still answers pings. A clerk's commands had no copies at all, hence their 8.7 s on a frozen gateway |
| One dial at a time to an address, given up after 2 to 4 s, and then twice that | A browser queues a second WebSocket behind the first, so a second dial to a balancer gained nothing. A shorter wait passes a frozen gateway sooner, and loses more places in a queue |
| The second gateway is drawn, and its neighbours follow | A full shuffle spreads as well, but with a zone frozen about one bid in ten would send both its copies there |
| It is one file, which the gateway links when it first serves it | Closure Compiler refuses private fields, and esbuild would have added Node or a native program to the build. A script under its own hashed name could be asked of a gateway of another release |
| Its HTTP connections close after 5 s | Only today's pages ask for that, since those of 0.4.0 bid on theirs |

The Java client joins only to get short updates, and still names each lot in a `watch`. It follows several sales, and so also works with a gateway of 0.4.0.

HTTP/2 was not tried. A page now makes one request for its files, so little is left to multiplex. Behind a balancer that passes TCP through, a bid's copies would also
share the frozen connection that they are meant to avoid.

## What a gateway does now

- **A roll call finds vanished phones.** TCP's own timers were no use, because behind a balancer the balancer acknowledges for them. A stream with no place is a guest meanwhile,
  which also lets a bidder sign in past strangers. Strangers can still take all the guests' room, for as long as they keep dialling.
- **Ticket keys are derived from the cluster's secret and the hour,** so gateways need not talk. Browsers resume only under the same host name, so this helps behind a balancer and
  after a restart. The load tool makes full handshakes, and no figure here includes the gain.
- **Health checks have a port of their own.** Accepting everything and ranking checks first was rejected, because input that waits in a lane holds closes back.

## Measured

`bench/arrivals`, three runs of each case on a 32-vCPU EPYC virtual machine, three cases side by side. Each is a new cluster's first storm, with TLS. By mistake the nodes ran
unprepared, on the quick compiler alone, and **the waiting room below was not yet there**. No run had a violation, an unanswered bid or a moved end. The changes to the page were measured only together.

| A crowd of 12,500 | Median current, s | All current, s | Dials each | Others' p99 before, ms | Meanwhile, ms |
|---|---|---|---|---|---|
| Pages of 0.4.0 (one run) | 16.8 | Not in 40 | 12.9 | 151 | 471, and 3,903 were cut off |
| Today's pages | 9.4, 7.1, 8.9 | 20.8, 18.2, 20.2 | 2.2, 2.0, 2.2 | 132, 136, 122 | 589, 452, 450 |
| Through HAProxy 2.6, passing TCP | 12.3, 11.0, 12.0 | 23.4, 21.8, 21.8 | 2.4, 2.3, 2.4 | 231, 196, 209 | 622, 683, 610 |
| Through HAProxy ending TLS (two runs) | 33.8, 32.8 | 41.9, not in 40 | 3.8, 3.6 | 206, 213 | 1,497, 2,615 |

HAProxy shared nine cores with the load tool and the ledgers. It marked no gateway down. Ending TLS there also refused 561 and 259 dials, and is kept in `experiments/balancer`.

| Case | Result |
|---|---|
| 543 pages join a gateway that has 12,500, as when one of 24 dies | All current in 299, 215 and 318 ms, with one dial each. A real loss adds a backoff of up to 200 ms, and comes in less than a second. In one run 44 other watchers left their stream, for a reason not found |
| One of three gateways with 12,000 dies | p99 13.6, 13.9 and 13.3 s, with 5.4 to 5.8 dials each and none refused |
| 3,000 of a full gateway's 6,000 phones vanish and return | None refused; p99 3.0, 3.2 and 3.2 s |

The load tool used 2.7 cores to the gateway's 1.7 in the crowd, so it does not yet cost less there. Its newcomers' workers stalled for up to 0.27 s, or 1.2 s beside HAProxy.

## The waiting room

It has since been [replaced](admitting-a-crowd.md), and that entry has the later figures and a trial of HTTP/2.

The slowest newcomer took over twice as long as the median. Linux holds only `somaxconn` connections for a listener, 4,096 by default, and the rest resend after 1, 3 and 7 s,
or give up and wait longer. So a gateway with TLS now accepts at once, queues the connections itself, and skips those whose clients have gone.

It lets in 8 for each turn of one lane. With turns of 12 ms that is 670 a second, about the rate in the table, so the room was suspected of being the limit. **That guess was wrong.**
A turn lasts as long as its arrivals and the sweep's equal share take, so the rate follows the lane's speed. On faster cores, 3,200 newcomers were all current in 2.0 s with one dial each.

`bench/arrivals crowd` on prepared nodes, in three rounds, two side by side on 16 cores each. Rows 1 and 2 ran together, as did rows 3 and 4. The machine grew faster from run to run,
so compare rows within a column. No run had a violation or an unanswered bid.

| | All current, s | Dials each | Others' p99 meanwhile, ms | Receipt p99, ms | Close lateness p99, ms |
|---|---|---|---|---|---|
| **The room, as it is** | 15.9, 14.8, 13.1 | 2.0, 1.9, 1.8 | 556, 552, 564 | 120, 90, 70 | 502, 424, 377 |
| 32 for each turn | 20.8, 19.7, 17.1 | 2.7, 2.6, 2.5 | 2,152, 1,127, 1,133 | 5,558, 5,263, 4,747 | 1,689, 1,946, 1,949 |
| No room: the kernel's queue | 16.7, 12.6, 12.0 | 2.1, 1.8, 1.8 | 498, 509, 512 | 77, 66, 60 | 179, 9, 9 |
| The room, and the sweep gets half as long as arrivals | 14.8, 11.8, 10.6 | 2.0, 1.8, 1.7 | 788, 642, 554 | 86, 89, 67 | 15, 11, 7 |

Before the crowd the others' p99 was 87 to 136 ms, and once 208. **Both aims are missed:** 10 s, and three times the others' usual p99.

- **The gateway's two cores are the limit.** The median newcomer waits half as long as the last, as in a queue with a steady rate, here of 800 to 1,000 a second. No worker of the load tool stalled for over 0.22 s.
- **Letting more in is harmful.** Presumably handshakes then queue inside the lanes, where clients give up after the work is done, and where they hold closes back.
- **The room gains no time that these runs can show.** It does end the 49,000 to 64,000 overflows of the kernel's queue. Closes were later with it in all three rounds, but not in the last row,
  which also has it. That may only show whether the crowd was still arriving at the close, and was not traced.
- **A smaller share for the sweep** brings the crowd in a tenth sooner, at the others' cost, and meets neither aim. It was not kept.
- **Three times the usual p99 cannot be had while all watchers are swept alike.** The newcomers alone triple the lap, and arrivals take half of each lane, which makes six.

In profiles on a shared machine, TLS took 28% of the gateway's time, the sweep 23%, joins 3% and a page's two reads about 4%, so putting those reads off would gain little.
The optimising compiler took 28% with the small crowd, and 12% with the whole one.

What to try next, in order:

1. Find why closes were late, with a close at a fixed point of the crowd's arrival.
2. Spare the compiler its work during a first crowd, and make handshakes cheaper by resuming them. The load tool never resumes.
3. Sweep newcomers less often until the room is empty. It is the only way found to meet the others' aim, and would show the newcomers older prices.

The load tool's pages back off as the Java client does, for 1 to 2 s at most, where real ones wait for up to 5 s. So it overstates the dials at a gateway that stays full.

## A wrong alarm

On a starved machine the load tool reported updates for lots of which a page held no whole state. The tool was at fault: it kept whole states only for the lots that are bid on.
The quiet lots change too, as when an outage moves a sale's later ends. Real pages and the Java client keep every watched lot's state.
