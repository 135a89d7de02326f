# What the later changes of 0.7.0 cost the storm

**Problem.** Backlogs by house, plain watches, the sealed book, conditions and packs all touch the path of a bid, a price or a close. They had not been timed together on an idle machine.

**Method.** `bc16ae8e` and `139a4a13`, alternated three times on a 32-vCPU machine that ran nothing else. Each drove itself with its own load tool, on gateways alone. These two ran side by side:

    GAVEL_CORES=4 PIN=apart GATEWAYS=2 taskset -c 0-15 bench/storm hot-lot --watchers 25000 --bids 1667
    bench/bids --brief --first-core 18 gavel

Bold rows were worse in every pair.

| | `bc16ae8e` | `139a4a13` |
|---|---|---|
| Bid-to-screen p50, ms | 70, 76, 69 | 72, 69, 60 |
| Bid-to-screen p99 | 160, 169, 159 | 155, 160, 140 |
| Receipt p50 | 5.4, 5.5, 5.4 | 5.6, 5.5, 5.3 |
| Receipt p99 | 17.0, 19.6, 17.8 | 18.3, 19.7, 15.1 |
| The same, of accepted bids alone | 14.4, 19.9, 13.2 | **18.8, 22.1, 22.9** |
| Close lateness | 10.3, 10.3, 10.0 | **13.3, 14.0, 18.0** |
| `bench/bids`: ready, s | 3.4, 3.2, 3.3 | 2.9, 3.6, 3.9 |
| The first storm's p99, ms | 18, 37, 34 | 15, 61, 34 |
| The ledgers' µs for a bid in it | 504, 562, 538 | **564, 614, 590** |
| The gateway's | 155, 161, 162 | 176, 167, 159 |
| In the second storm, the ledgers' | 478, 458, 480 | **492, 490, 568** |
| The gateway's | 88, 92, 90 | **97, 97, 103** |
| Pipelined, the ledgers' | 49.5, 49.1, 50.6 | **52.3, 50.8, 53.3** |
| The gateway's | 14.6, 16.1, 14.4 | **16.8, 16.6, 16.2** |
| Warm and pipelined, the ledgers' | 53, 48, 57 | 49, 53, 51 |
| The gateway's | 11.3, 11.6, 13.2 | 12.2, 12.2, 11.9 |
| A warm storm's p99, ms | 22, 18, 31 | 13, 9, 11 |
| The ledgers' µs for a bid in it | 160, 199, 172 | 173, 161, 167 |
| The gateway's | 86, 88, 91 | 85, 89, 85 |
| A ledger's CPU in the 3 s after, % of a core | 7.4, 5.4, 11.2 | 6.8, 7.4, 11.0 |
| Its memory then, MB | 294, 297, 295 | 305, 296, 299 |

No run had a violation or a failed bid, or waited more than 2 s for its processors.

## Later closes and accepted bids

The close came 3 to 8 ms later, and the slowest accepted bid's receipt 2 to 10 ms later. Those are the two answers that arrive together with a new state of the hot lot. The lane first queued that lot's whole audience, and only then wrote them.
[Plain watches](plain-watches.md) had made that slower, since each page's slots were searched for the lot. These are the JVM's method traces of one storm each, on a busy machine:

| | `bc16ae8e` | `39767959` | [Mended](many-warm-lots.md) |
|---|---|---|---|
| Queueing 3,125 pages for the close, on four lanes, ms | 0.6 to 0.9 | 1.6 to 1.8 | 0.4 to 0.5, and after the receipts |

With 6,250 pages a lane that is 2 ms of the difference. Any more is lost in the noise of one sample a storm:

| The same command, ms | Close lateness | The slowest accepted bid |
|---|---|---|
| `bc16ae8e`, two side by side | 10.3, 9.3; 12.0, 10.3; 8.5, 10.5 | 21, 31; 17, 22; 33, 13 |
| `39767959`, alternated with it | 16.8, 12.5, 10.8 | 39, 21, 40 |
| That, with only the queueing put after the receipts | 15.8, 10.5, 11.3 | 32, 23, 17 |
| `975348c5`, in a later series | 11.0, 15.5, 19.8 | 14, 15, 34 |
| Mended, alternated with it | 16.8, 14.3, 11.3 | 25, 17, 30 |

So the cause that was traced is gone, but these storms do not show that gateways close as soon as they did. A throttled broadcaster's close did come 5 to 11 ms sooner in each of three pairs.

## Verdict

Screens and receipts are no slower. The first table showed 3 to 14% more CPU for a bid in a new cluster's first three loads. That did not repeat in a later series, whose figures were not kept.
So `bench/bids --brief` ran again, with the two builds side by side and changing cores. The newer one has further changes, among them [an owner's count of decided bids](one-round-trip-a-close.md).

| µs a bid | Ledgers, `bc16ae8e` | `7fe5c3e4` | Gateway, `bc16ae8e` | `7fe5c3e4` |
|---|---|---|---|---|
| First storm | 513, 508, 462 | **547, 572, 496** | 147, 151, 152 | **157, 167, 158** |
| Second | 432, 414, 413 | **471, 447, 438** | 92, 90, 87 | 97, 98, 83 |
| Pipelined | 48.9, 43.6, 46.2 | **54.5, 47.2, 47.2** | 14.3, 13.7, 13.4 | **15.7, 14.6, 14.0** |
| Warm and pipelined | 48.5, 42.8, 42.3 | 48.3, 46.3, 41.8 | 12.0, 11.7, 11.2 | 11.8, 12.1, 10.4 |
| A warm storm | 165, 170, 145 | **180, 190, 169** | 82, 86, 83 | **88, 88, 89** |

Here it does show, at 2 to 16%, and in a warm storm too. Only a warm, pipelined bid costs what it did. So two series of three find a cost of several percent. No change was timed by itself, and the cause is not known.
