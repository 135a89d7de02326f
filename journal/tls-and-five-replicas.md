# What TLS and five replicas cost

The storm with 20,000 watchers on two gateways of four lanes, at commit 4956760, on an otherwise idle VM with 32 EPYC
hyperthreads that held every node and the load tool. Three rounds in the order of the columns, with fresh clusters and seeds. No run
had a violation or an unanswered bid.

    GATEWAYS=2 bench/storm hot-lot --watchers 20000

| ms | Plain, three replicas | `TLS=1` | `LEDGERS=5 REPLICAS=5` |
|---|---|---|---|
| Bid-to-screen p50 | 68, 61, 69 | 99, 100, 99 | 75, 64, 67 |
| Bid-to-screen p99 | 222, 157, 150 | 233, 240, 220 | 207, 146, 147 |
| Receipt p50 | 4.4, 2.8, 3.1 | 2.9, 2.9, 3.0 | 5.1, 3.3, 3.0 |
| Receipt p99 | 18.4, 11.1, 10.9 | 39.3, 30.2, 25.6 | 17.1, 11.3, 15.8 |
| Outbid notice p99 | 14.1, 9.8, 10.5 | 26.4, 18.0, 23.5 | 15.0, 13.5, 12.1 |
| The load tool's longest stall | 105, 28, 31 | 30, 23, 24 | 116, 21, 29 |

**TLS** to clients makes bid-to-screen about 1.5 times as long, and receipt p99 about 2.7 times. An encrypted write goes
through Netty's pipeline, where a plain one goes straight to the socket. The load tool decrypts on the same machine, so some
of the cost may be its own. The receipts' longer tail was not profiled.

**Five replicas** cost nothing that three rounds can show. All five shared one disk and loopback, so this says nothing of the
wait for a third machine across a network.

## Rehearsing with TLS

A gateway that served HTTPS used to rehearse in plain text. On a busy machine its first request took 27, 24 and 40 ms, against
11 ms for the second. Now that it rehearses with its own certificate, the first takes 11, 10 and 13 ms. It was listening after
2.9-3.4 s, against 2.7-3.0 s before.

## With direct writes

The same three rounds at 41df0d0, on a faster machine, after [TLS writes left the pipeline](write-cost.md#tls-had-more-to-give). The
figures are in [Earlier runs](earlier-runs.md#tls-and-five-replicas). Bid-to-screen is still about 1.5 times as long,
with the load tool's decrypting in it, but receipts no longer suffer.
