# A crowd that waits its turn

**Problem.** After any large fault, Gavel's own pages swamped it. At full size, a restart of every server made 300,000 pages dial 3.2 million times, and 99% were current after 38 s.
When a zone died, its 98,000 pages dialled 8.3 times each and took 35 s, and bids waited 22 s at gateways that were full of watchers' dials and reads.

**Cause.** Every page followed a policy that was made for one page and one frozen gateway. It added a dial every 0.7 s, gave each up after 2 to 4 s, went on to the gateways, and took its reads there too.

## What a browser can see

A dial has opened, has failed, or is still waiting. A busy server's queue looks just like a frozen server, and a restart begins just like the death of the page's own server. So a page can go only by what it has seen since its loss:

| Sign | Inference |
|---|---|
| Its stream was reset, rather than silent | Nothing has frozen, so a slow dial is in a queue |
| A second server has refused | All may be restarting. Its own is as good as any, keeps the crowd spread as it was, and can resume its TLS session |
| It lost another stream within a minute | A silence is probably an overload, which dials would feed |
| It came from a broadcaster | It is one of a crowd |
| It has a bid in hand, or on a lot that could soon close | It is one of few, and may be as impatient as before |

`Search` turns those into an address and a wait, and [the manual](../docs/stream.md#in-a-crowd) has its table. Reads that no person asked for wait for the stream, which the browser's `userActivation` tells apart with no change at any caller.

## Choosing the waits

[The simulation](../experiments/returning-crowd) runs the real client on simulated sockets, with one page for 25. Each server shakes hands with 1,000 a second in order of arrival, skips those who have hung up, and serves from 5 to 7.5 s after a restart.
It has no cost for packets or for a cancelled dial, so it flatters the old policy's times. Each cell is one run.

| Fault | Before: p99, s | Dials a page | At gateways | After: p99, s | Dials | Refused | At gateways |
|---|---|---|---|---|---|---|---|
| Restart, ports closed for 0.7 to 1 s | 20.0 | 7.2 | 1.7 | 20.3 | 1.74 | 0.58 | 0 |
| For 1.5 to 2.2 s | 20.7 | 7.6 | 1.8 | 20.6 | 2.00 | 1.00 | 0 |
| For 3 to 4.5 s | 21.1 | 7.9 | 1.9 | 22.1 | 3.13 | 1.85 | 0 |
| For 6 to 9 s | 22.3 | 8.4 | 2.0 | 23.2 | 5.86 | 4.86 | 0 |
| 11 of 33 broadcasters die | 6.7 | 3.0 | 0.35 | 7.5 | 1.84 | 0.84 | 0 |
| The same at 700 a second | 12.5 | 3.7 | 0.54 | 7.9 | 1.78 | 0.78 | 0 |
| They go silent | 10.7 | 2.7 | 0.01 | 11.2 | 1.63 | 0 | 0 |
| One of 22 dies | 1.0 | 1.03 | 0 | 1.7 | 1.00 | 0 | 0 |
| It goes silent | 4.0 | 1.03 | 0 | 3.9 | 1.00 | 0 | 0 |

A page now finishes 1.00 to 1.01 handshakes in each case, against 1.02 to 1.12.

**Two dials a page needs ports that open within about 1.5 s.** When a third of the pool dies, 1.5% of its pages find three spares dead, so a p99 of 8 s needs four spares tried in about 7 s.
A page in a restart sees the same refusals, and cannot be told otherwise. A refused dial costs two packets and no server's time.

| Tried | Result |
|---|---|
| Hedges that double, for a silent fault too | A silent zone's p99 was 43 s. They are now evenly spaced until three are waiting |
| After a restart, hedging at another spare | With ports opening between 6 and 9 s, one server got 22,700 pages. A hedge now goes to the page's own, and the fullest had 16,000 to 18,400 |
| The hedge in a restarted server's queue after 10 to 15 s, 15 to 22 s, or 20 to 30 s | With one server in seven at half speed: p99 21.6, 24.3 and 28.9 s, for 2.14, 1.81 and 1.78 dials. The middle one was kept |
| A first dial spread over 3 s, not 1.5 s | 1.93 dials in place of 2.16 with ports closed for 2 to 3 s. But one server's death, the commoner fault, then takes 3.1 s in place of 1.8. Not kept |
| A second dial after 1.5 to 3 s, not 2 to 4 s | A zone is 0.6 s quicker, and that restart takes 2.52 dials. Not kept |

These were weighed and not built:

- **Spreading dials over the whole return,** in place of queueing. A page does not know the servers' speed, so they would either idle or queue all the same.
- **A first spare in another zone.** One refusal would then mean a restart. Broadcasters are not told their zones.
- **A hint of the crowd's size from the server.** The earliest pages would hold one from before the crowd came.

## Real processes

Both sides have the servers of `eb83305c`, so the gain is the pages' alone. They ran alternately on a shared machine.

One of three broadcasters is killed under 12,000 pages, with TLS, and the survivors have 0.4 of a core. The load tool's two cores were 81 to 96% busy, so the times are hints.

| | Before | After |
|---|---|---|
| Dials for each page that was cut off | 5.2, 4.2, 4.8 | 1.19, 1.21, 1.09 |
| Current again, p50, s | 8.2, 5.6, 7.1 | 6.5, 7.0, 4.8 |
| p99, s | 17.2, 15.9, 15.9 | 11.0, 11.7, 9.3 |
| Receipts, p99, s | 0.9, 1.1, 1.2 | 1.0, **2.2, 2.3** |
| Until the last lot had closed, s | 128, 51, 127 | 39, 41, 34 |

The worse receipts, which are the slowest ten of 1,000, were not traced.

With two gateways alone and no TLS, `bench/storm hot-lot --watchers 12500 --bids 2000 --fault restart` on six cores. No bid was answered for 6 to 7 s.

| | Before | After |
|---|---|---|
| Current again, p99, s | 15.1, 12.0, 14.2 | 12.1, 10.2, 11.3 |
| Receipts, p99, s | 9.7, 8.2, 9.2 | 9.4, 7.9, 8.4 |
| Failed reads | 4,135, 3,708, 4,026 | 51, 55, 69 |
| Dials a page, nearly all refused | 7.0, 6.4, 6.8 | 6.3, 6.2, 6.3 |

At full size, with the servers' changes of the same day, a restart took 2.6 dials a page, of which 1.12 opened and none went to a gateway. An outage of the ledgers cut off no page, against 230,000.

When 11 of 33 broadcasters died at full size, each lost page took 2.1 dials and 1.19 handshakes, none at a gateway, and receipts took 1.65 s at p99. But pages were current only after 15.8 s at p99, because [their spares were drawn unevenly](bugs/spares-were-drawn-unevenly.md).

## Wrong guesses

- **That lists' spares are even,** as the simulation's are. Raced dials had hidden that they were not.
- **That patient dials were enough.** In the first full-size restart, 152,000 pages that had returned then heard nothing for 3 s, and dialled again. Others scouted for joins that seemed unanswered, through a bug in the load tool.
  That showed how readily an overload fed itself, so a silence soon after a loss, a stream's first word and an unanswered watch all got longer waits. The next run lacked those waits, but with the tool mended it had only 48 such silences, so their own gain is not measured.
- **That the tool's certificate checks were its cost.** A client's handshake takes 0.22 ms for its keys and 0.45 ms to finish, of which the check is under 0.1. [What was wrong with the tool](bugs/load-tool-misled-after-faults.md) lay elsewhere.

## Cost

- A dead broadcaster's watchers wait up to 1.5 s before they dial. At full size the survivors needed that long anyway.
- If a watcher's stream is reset and its first spare has frozen, it waits 6 to 12 s, or 2 to 4 s among gateways.
- If all six of a watcher's broadcasters stay away, it tries a gateway only after one or two minutes. A tap on Bid ends any such wait.
- A page with no bid learns of a losing bid or a star from another device up to a minute after it reconnects.

## What remains

- When a third of the pool dies, about one of its pages in 800 has no living spare. It waits for the dead, or for its turn at a gateway.
- **A frozen broadcaster's pages still take 3 s to notice,** for [the same reasons](a-machine-dies.md#a-machine-that-goes-silent).
- The Java client is unchanged. Programs are few and have bids at stake, which is the urgent policy, and it gives each dial 10 s.
- A bidder's held bids are released together, and each has a connection opened for it. Releasing them in turn would spare a gateway's door, but could miss the 2 s for which their lots stay open.
- Lost packets on a full network were not tried. Only a unit test shows that repeated silences bring fewer dials.
