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

Two gateways took 12,500 watchers and a 24th of the storm's bids each. [The figures](../docs/performance.md#pages-on-two-core-gateways) are in the manual. A worker's longest stall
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
