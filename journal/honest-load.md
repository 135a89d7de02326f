# A load that behaves as the pages do

## The problem

Until 0.4.0 a watcher in `gavel load` opened a plain socket, named one lot and said no more. A separately written rig in C, whose
watchers used TLS, signed in, held 49 watches and pinged, put one gateway's bid-to-screen p99 at 317, 529 and 494 ms, against 218, 210 and 217 for
silent ones. So the headline figure described clients that nobody has.

## The choice

| Option | Outcome |
|---|---|
| Real browsers, or the pages' own JavaScript under Node | Not built. Neither can share one parse of a state among thousands of sockets, which is what keeps a worker cheaper than its gateway |
| The rig in C | It checks no answers and has its own TLS, so the checker would have had to be written twice |
| A model of the page in the Java tool | Chosen. A model can drift, so a test ties it to the page |

The test, `clients/web/e2e/traffic.js`, is a script of occasions and of everything that a page then sends. Chromium and the tool's page both
follow it through recording proxies. Counting messages over a real interval would have depended on the machine's speed. Instead, both clocks move
only when the script says, and the proxies hide 503s and `stale`.

Modelling the page turned up traffic that the C rig's storm lacks:

- Every read of a bidder's bids is followed by one of their registration, and losing a lead causes two such pairs. Every page also reads its
  registration once a minute. A storm of 1,667 bids among 25,000 pages made about 4,000 reads.
- When its lot closes, every page sends an `unwatch` and watches the sale's current lot, at the moment when the close is still being delivered.
- The pages of a dead gateway all dial the first other gateway in the list, and each then sends two CORS preflights there.
- A stream that opens before the catalogue has been read watches the current lot for a moment. The test found this race, and the model leaves it out.

The 49 watches are 48 lots and the sale.

## The first attempt measured the tool

All runs were on one 32-vCPU EPYC virtual machine whose host has other tenants, and each is a new cluster's first storm. The first set had six
gateways, 75,000 watchers and 20,000 bids, with TLS.

| | `silent` | `pages` |
|---|---|---|
| Bid-to-screen p99, ms | 229, 220, 207 | 1,227, 1,141, 1,192 |
| Receipt p99, ms | 24, 22, 21 | 16,925, 18,137, 18,694 |
| A worker's longest stall, ms | 19, 17, 21 | 7,027, 10,631, 8,748 |
| Dials | 1,502, 1,502, 1,494 | 14,162, 16,766, 17,291 |
| Cores: the tool | 6.3, 6.2, 6.2 | 8.9, 9.5, 8.9 |
| The gateways | 11.4, 11.2, 11.1 | 11.6, 11.4, 11.3 |

The tool used less CPU than the gateways and was still the limit, so that test alone proves nothing. When an answer is slow, a page's next bid opens
another connection. Real devices pay for that side by side, but here two threads paid for all 2,000 bidders, which made answers slower still. Two costs were
mended together, and their separate gains were not measured:

- Linux gives `connect` the even ports first, and with the default range there are 14,116. Beyond that many connections to one address, each dial searches them all. In a
  profile of a worker beside a gateway with 14,300 connections, `__inet_hash_connect` took 42% of its time. Over loopback, each connection now binds an address of its own.
- A page costs a worker about 2.4 ms to join, and BoringSSL had 39% of that profile. With TLS a worker now sends at most 1,200 of pages' bids a second.

The set had a second fault. `gavel up` had given each gateway four lanes, by the size of the machine, before it was pinned to two cores.
`PIN=apart` now starts it on its cores, where it takes the default of one lane.

Three plain-text runs of that set killed a gateway. No worker ran out of files, through 65,034, 73,159 and 82,757 dials, of which 0, 250 and 0 had to wait. In
each, some pages were still not current 30 s after the bids. The stalled bidders' connections may have filled the five survivors; that was not established.

## After the mending

Two gateways took 12,500 watchers and a 24th of the storm's bids each. [The figures](cost-of-a-bid.md#the-figures-that-these-replace) have since been replaced in the manual. A worker's longest stall
was 5 to 30 ms, and pages took four to five times as long as silent watchers in the same round, not twice. The reads, the traffic at the close and the lower rate of changes
all differ from the C rig, and which of them matters was not measured.

The runs had a limit of 85 s, which was too tight: those with pages that finished took 53 to 66 s. Four of nine were cut off, all in rounds in which the virtual
machine waited 83 to 164 CPU-seconds for its host, against 5 or less in the others. The one repeat of the six-gateway storm was cut off too, so the mending is unconfirmed at 20,000 bids.

Too few runs are left to rank the builds under `pages-0.4`. The newer was worse in the only round that has both, and its receipts were worse in two of the first set's three rounds.

| `pages-0.4` | Release 0.4.0 | Shortly before 0.5.0 |
|---|---|---|
| Bid-to-screen p99, ms | 1,186, cut off, 1,024 | cut off, cut off, 1,606 |
| Receipt p99, ms | 106, cut off, 151 | cut off, cut off, 2,343 |
| Watchers who lost or left their gateway | 0, cut off, 0 | cut off, cut off, 1,319 |
| First set: receipt p99, ms | 1,226, 2,916, 8,405 | 28,213, 25,231, 6,283 |
| First set: watchers who lost or left their gateway | 0, 0, 0 | 183, 123, 3 |

## With leases and flow control, against 0.4.0

Release 0.4.0 and `5eb41357` alternated three times, the release first, on one otherwise idle 32-vCPU EPYC virtual machine. Each turn played `pages-0.4`
and then `silent`, each as a new cluster's first storm, with TLS and a fresh seed. The newer build's tool drove both, and no storm reached the limit of 140 s.

    CLUSTER=BUILD/gavel GAVEL_CORES=4 PIN=apart GATEWAYS=2 bench/storm hot-lot --watchers 25000 --bids 1667 --clients KIND

| | `pages-0.4`, 0.4.0 | `pages-0.4`, newer | `silent`, 0.4.0 | `silent`, newer |
|---|---|---|---|---|
| Bid-to-screen p50, ms | 343, 255, 362 | 418, 613, 331 | 119, 97, 112 | 114, 129, 94 |
| Bid-to-screen p99, ms | 1,121, 846, 1,242 | 1,304, 2,112, 895 | 268, 210, 256 | 269, 317, 200 |
| Receipt p50, ms | 12, 6, 14 | 46, 134, 15 | 3, 3, 3 | 3, 3, 3 |
| Receipt p99, ms | 74, 63, 122 | 534, 2,556, 112 | 25, 12, 13 | 38, 19, 28 |
| Close lateness, ms | 10, 10, 13 | 10, 567, 10 | 13, 11, 13 | 11, 14, 12 |
| Lots given time back | 0, 0, 0 | 0, 1, 0 | 0, 0, 0 | 0, 0, 0 |
| Watchers who lost or left their gateway | 0, 0, 0 | 0, 425, 5 | 0, 0, 0 | 0, 0, 0 |
| Cores of the gateways | 2.05, 2.25, 2.13 | 2.19, 2.29, 2.14 | 1.94, 2.00, 2.01 | 1.89, 1.93, 1.94 |
| Cores of the tool | 1.77, 1.70, 1.84 | 1.69, 1.91, 1.73 | 1.35, 1.50, 1.49 | 1.30, 1.29, 1.47 |
| A worker's longest stall, ms | 6, 4, 5 | 7, 38, 7 | 15, 11, 8 | 8, 7, 13 |

No storm had an error or a violation, and no gateway lost a lease. **But the earlier result recurs, so it is a regression.** Under `pages-0.4` the newer build's
receipt p99 was 7 and 40 times the release's in two rounds, and level in the third. The silent load hides it.

The cause is not known, since nothing was profiled. It showed before leases existed, so they are not needed for it. Each gateway's one lane is about full in
both builds, and the first suspect is the way in which [flow control](flow-control.md) shares a full lane between input and the sweep. [That was later confirmed, and mended](unread-input.md#bids-waited-behind-pings).

## What the checker demands

This is as of version 0.7.0. A client cannot see when its bid was read, so promise 7 is judged by a `closed` refusal's `received_at`, or else by when the bid was written.
A bid that got a 503 counts if that came in the last 1.5 s before the end, and it was retried within 1 s. If the tool read the answer too late to tell, the run fails.

Some faults demand more than the promises do:

| Faults | Further demand |
|---|---|
| `kill-owner`, `kill-owner-closing`, `kill-owner-settling`, `receiver-down`, `receiver-slow`, `receiver-loses-replies` | No errors |
| `pause-owner` | No errors, and another takes over |
| `stall-owner`, `stall-followers` | Bids from over 100 ms after the end get `closed` |
| `cut-owner`, `cut-owner-in`, `cut-owner-out` | Another takes over, and healing causes no election |
| `no-quorum`, `no-quorum-twice`, `kill-all`, `two-crash`, `replica-empty`, `replica-old`, `replica-damaged` | Outage rules |
| `kill-gateway`, `kill-zone-gateways` | Only `disconnected` and `overtaken` |
| `flood` | No errors for the others |
| `slip` | No errors, and a right re-offer |

The *outage rules* say that without a quorum no bid is decided and no lot closes, that lots get the time back, and that every retry is answered afterwards.
