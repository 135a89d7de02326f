# Leaving a frozen gateway

**Problem.** A killed gateway resets its sockets, and its clients leave at once. A frozen one says nothing. With two of six
gateways and the owner frozen, 4,900 bids waited out a 5 s timeout, the bundled streams left after 5 or 6 s, and the load
tool's watchers never left. Bids must resume within 2 s, and watchers be current within 5 s.

Shorter timeouts are the obvious fix, and the wrong one. A phone with a poor signal, and a gateway that is only busy, look
just the same for a second or two, and hanging up on them makes both worse. So in each case below the old connection is
kept while a new one is tried, and whichever answers first wins. Only that was built.

## Bids

A bid that has no answer after 700 ms is sent again through the next gateway, and once more 700 ms later. Its key makes
that safe. The figure lies above the usual failover, so that one causes no copies, and lets a bid get past two frozen
gateways in 1.4 s.

Only a gateway's answer ends the race. If a refused connection did too, a client with one slow gateway and one dead one
would cancel the slow attempt for ever.

The price is up to three requests for a bid over HTTP when answers are slow for any reason. A bidder on a stream can do
better, and the load tool's do: they ping after 350 ms, and a pong shows that the wait is the owner's, which no other
gateway can shorten.

## Watchers

The clients pinged every 2 s whatever they were receiving. Now any message counts as a sign of life, so a watcher in a
storm pings only every 10 s, for its clock. A quiet stream is pinged after 2 s, as before. After 3 s the client dials the
next gateway, and another about every 0.7 s, with growing jitter. Watches are sent only to the one that opens, so a
client that keeps its old stream has cost the others no more than a handshake.

In the load tool, one watcher pings for all of a worker's watchers on a gateway, and they leave together. So its figures
do not include the pings of a large, idle audience. They never did.

## Measured

`bench/operations zone-frozen` on an otherwise idle 32-core EPYC VM, three runs of each commit, alternately. No run had a
violation or an unanswered bid.

| | fad1142 | 00ab4a0 |
|---|---|---|
| Longest gap in receipts | 3,881, 3,837, 3,879 ms | 365, 503, 374 ms |
| Receipt p99 | 5,640, 5,657, 5,616 ms | 1,413 ms each time |
| Slowest receipt | 13.6, 13.7, 13.4 s | 1.91, 1.88, 2.01 s |
| Bids that lost their connection | 4,851, 4,916, 4,777 | 0 |
| Bid-to-screen, worst | 12.3, 12.2, 12.2 s: the thaw | 5.9 s each time |

The tool reported its watchers current again after 4.3 to 4.6 s, which does not fit a worst bid-to-screen of 5.9 s. It
took any message as a sign of life, and its slow watchers read theirs up to 1.5 s late, so it started the clock too late.
They no longer count. Two smaller runs since (271c651; 6,000 watchers and 5,000 bids on six cores of a busy machine)
had a worst bid-to-screen of 4.4 and 4.2 s, and gaps of 883 and 378 ms. The full size has not been run again.

The copies at first had no ceiling. On separate machines, outages of 5 to 10 s ran the tool out of file descriptors,
probably through them.

## Between a gateway and an owner

The same problem lay one hop further in. A connection that a firewall had dropped without a word was closed after 2.5 s,
and a bid's patience is 2.3 s, so bids got a 503 from a healthy owner.

Halving the link's timeout would also hang up on an owner that is applying a catalogue, and then send it every waiting
bid again. Instead the router dials a second link after 800 ms of silence. A busy owner answers on the old link before it
can finish a handshake, and nothing is sent twice. If the new link speaks first, it replaces the old one. The simulator
now drops such links, in runs where no bidder may see an error too. It showed that one attempt is not enough: in one
of about 37,000 seeds a brief cut swallowed it. The router now dials afresh every 600 ms.

## The load tool dialled only once

Under 3% packet loss, one of the outside check's 979 watchers took 5.5 s to be current after its gateway died. The others' times fell
in steps: 962 within a second, 57 near 1.2 s, four at 2.4 s and four at 3.2 to 3.8 s, counting some that had not been cut off. Those are
TCP's timers for lost handshakes. The bundled clients dial again after 600 ms and keep whichever opens first, and the manual said that
the tool did too, but it waited. It now does the same.

That cause had been guessed for an earlier miss of 8.3 s, wrongly: that watcher had been waiting out an outage. A first trial on
loopback, without TLS, also showed little: 3.6 s before, and 3.2 and 3.4 s after. A connection whose handshake was delayed starts with a
long retransmission timer, which a second dial does not cure. The bundled clients leave such a connection after 3 s, and the tool does not.

## The bundled clients' waits

[The manual](../docs/stream.md#a-silent-gateway) has the waits that any client needs. The bundled ones refine them.

- A page pings once a command has had no answer, and the stream no message, for 100 ms. If it then hears nothing for 200 ms and a round trip, it sends its first copy at once.
- A page allows a new stream 8 s for its first message, and as long for a watch's first answer. A gateway that has just opened a stream is not frozen, but may be busy with a crowd.
- Each further dial follows after 600 ms plus a growing, random wait. A page makes one at a time to an address, and gives it 2 to 4 s, doubling to between 8 and 16 s. The Java client gives each 10 s.
- The wait before another gateway is asked for a stale lot also grows to between 8 and 16 s. A bidder waits half as long if the lot is live or ends within 6 s.
- The Java client copies any command of up to 1 KiB as it does a bid. It takes an answer to have stalled when 10 s bring neither its end nor another 16 KiB.
