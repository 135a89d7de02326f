# Bringing the room back

## The questions

They were written before the machines were borrowed. Only the full size has 300,000 pages that choose among 22 broadcasters, and one owner that hears them all.

1. After the ledgers lose power, every server restarts, or a zone dies: when do the servers listen, when are half, 90% and all of the pages back, and what do the machines do meanwhile?
2. Is any timely bid still refused as `closed`, now that an outage stays open while the doors are jammed?
3. What does each later change gain there, and what is the bare loop's time on the same machines?

## Method

[`bench/fleet`](../bench/fleet.d/README.md) ran the full storm: 20,000 bids in 3 s before 300,000 pages, with TLS and an archive in SeaweedFS. It had three four-core ledgers, two two-core gateways and 22 two-core broadcasters.
For the zone it had three gateways and 33 broadcasters, which is the spare room that the manual asks for. A fault struck half-way through the bids.
The pages were on 24 four-core machines in the first runs, which they saturated, and then on 30 or 34. The runs took about 380 core-hours.

**Each row is one run, and three different sets of machines served them.** The rows from `ee7fcd69` on share one set, whose hosts took more as time went on. The load tool changed too, so a row shows all changes up to its commit, and no single one.
Those have their own entries: [the pages' waits](returning-crowd.md), [an outage's messages](out-of-touch.md), [a page's return](a-pages-return.md), [a gateway's door](bids-first-at-the-door.md), [the start](starting-fast.md), [the ledger](ledger-in-a-storm.md), [a receipt's wait](a-receipts-wait.md) and [overload](cheaper-refusals.md).

## The limits

A two-core machine got about 1.4 busy cores in all, of which its network's tunnel took up to 0.8.

- **A returning page** needs [about 0.9 ms](a-pages-return.md#the-floor), by estimate. That is 9 s for a restarted broadcaster's 13,600 and 3 s for a survivor's 4,500. With 2 s to start, a restart needs 11 s, and not the 16 that I had assumed.
- **A first receipt** needs the slowest ledger to start, which took 1.5 to 3 s.
- **A price.** The bare loop made 1.06 million writes a second on the first machines, with a p99 of 363 ms. On the last it made 1.17 million, with 429 ms. Earlier machines had made 1.8 million, so these times do not compare with [theirs](where-the-time-goes.md).

## Every run

No timely bid was refused as `closed` in any of them.

| The ledgers lose power | First receipt, s | Receipt p99, s | Slowest error, s | Pages that gave up |
|---|---|---|---|---|
| The aim | 5 | 2 more | 3 | 300 |
| 0.7.0, in a separately run test | 6.9, 9.7 | 15, 27 | 5.5, 5.3 | 63,246, 109,905 |
| `eb83305c`, with some pages still arriving | 9.2 | 26.1 | 5.4 | 229,864 |
| `8450defe`, with one machine's still arriving | 8.3 | 9.9 | 3.1 | 0 |
| `ee7fcd69` | 7.7 | 9.4 | 3.3 | 0 |
| `8af612d8` | 11.3 | 13.9 | 3.8 | 0 |
| **`99fbbd1e`,** with three gateways and 21 broadcasters | **7.5** | **9.0** | **3.7** | **0** |

A bid's connection that a gateway resets at its door counts as `disconnected`, and not as an error, so the newer errors' times leave those out. There were 13,465 in the last run.

| Every server restarts | First receipt, s | Receipt p99, s | Current again: p50, p99, s | Dials a page | Of those, opened |
|---|---|---|---|---|---|
| The aim | | 12 | p99 of 25 | 2 | |
| 0.7.0, with 2 million timers | 12.8 | 48 | 25, 38 | 10.7 | |
| `8450defe` | 6.0 | 14.9 | Void: the tool ignored an answer | 9.8 | 2.97 |
| `0d9bfc38` | 7.7 | 20.0 | 18.4, 31.9 | 2.6 | 1.13 |
| `6725cab3`, with only 177,000 pages in | 10.8 | 29.3 | 18.8, 19.4 | | |
| **`ee7fcd69`, with 2 million timers** | **7.9** | **12.2** | **11.3, 21.4** | **2.12** | **1.16** |
| `8af612d8`, and the ledgers lose power again 13 s later | 39.4 | 40.6 | 39.8, 41.1 | 2.08 | 1.09 |
| `99fbbd1e`, the same, with 2,600 pages still arriving. The bids were in before the second fault | 5.7 | 10.8 | 11.8, 20.7 | 2.12 | 1.14 |

The tool reported violations in two of these. At `8450defe` there were 488, from its own handling of a scout's state. At `0d9bfc38` there were 3,049, because I let it wait only 100 s and one shard's lots closed after 208 s. That delay was [a bug](bugs/crowd-in-waves-moved-ends-too-far.md).

| A zone dies | Receipt p99, s | Current again: p50, p99, s | Dials a lost page |
|---|---|---|---|
| The aim | | p99 of 8 | |
| `eb83305c`, with the pages on 24 machines | 22.2 | 15.9, 34.6 | 8.3 |
| `6725cab3` | 1.6 | 5.3, 15.8 | 2.1 |
| **`ee7fcd69`** | **1.7** | **3.9, 13.1** | **2.0** |

| No fault, p99 in ms | Screen | Receipts | Accepted ones | Closes | Times that ends were moved | A gateway's lane ran |
|---|---|---|---|---|---|---|
| The aim | 1.6 times the loop | 70 | | 70 | 0 | |
| `eb83305c`, beside a loop of 363 | 596 | 121 | 100 | 100 | 0 | 42% |
| `0d9bfc38`, with the ledgers profiled | 944 | 734 | 77 | 480 | 278 | 56% |
| `6725cab3`, void: a third of the pages were still arriving | | 820 | 121 | | 627 | 62% |
| `ee7fcd69`, beside a loop of 429 | 619 | 181 | 54 | 57 | 0 | 65% |
| `8af612d8` | 1,545 | 731 | 68 | 276 | 351 | 73% |
| The same, with the gateways' optimising compiler | 797 | 532 | 129 | 682 | 278 | 62% |
| `99fbbd1e`, with three gateways and 21 broadcasters | 830 | 224 | 169 | 352 | 0 | 49% |

**The storm with no fault is not shown to have gained, and its gateways have less room than they had.** With two of them, a door jammed and ends moved in three of four valid runs. I guessed that the quick compiler was the cause, but the other one jammed too.
The lanes' extra work was not profiled. Slower machines, the new door, and the tool's newly browser-like handshakes are all candidates. The manual now asks for three gateways, on the strength of one run. [A later series](a-gateway-in-the-storm.md) found the cause.

## Where the time goes

These are the runs of `ee7fcd69`.

| s after the fault | The limit | Half of the servers | 90% | The last |
|---|---|---|---|---|
| **Restart:** a broadcaster listens | | 2.0 | 2.5 | 2.5 |
| A gateway listens | | 7.5 | 8.5 | 8.5 |
| A broadcaster's first page is current | 2 | 9.2 | 9.7 | 10.6 |
| Its median page | 6.5 | 11.7 | 12.6 | 13.3 |
| 99% of its pages | 11 | 18.7 | 21.1 | 25.4 |
| **Zone:** a broadcaster's median returning page | 1.5 | 4.8 | | |
| 99% of them | 3 | 8.9 | | |

The zone's other columns are left out, because they are those of the dead machines, to which about 120 pages returned when they started again.

| Mean cores in the restart | s | Computing | Of that, compiling | Its system calls | The tunnel and others | Stolen | Idle |
|---|---|---|---|---|---|---|---|
| Ledgers | 0 to 3 | 2.45 | 1.29 | 0.13 | 0.14 | 0.01 | 1.27 |
| | 3 to 6 | 2.37 | 1.45 | 0.08 | 0.13 | 0.01 | 1.41 |
| Gateways | 3 to 6 | 0.80 | 0.72 | 0.12 | 0.30 | 0.09 | 0.66 |
| | 6 to 10 | 0.34 | 0.04 | 0.11 | 0.50 | 0.16 | 0.86 |
| Broadcasters | 0 to 3 | 0.56 | 0.39 | 0.12 | 0.74 | 0.29 | 0.28 |
| | 3 to 6 | 0.58 | 0.27 | 0.16 | 0.74 | 0.35 | 0.16 |
| | 6 to 10 | 0.76 | 0.08 | 0.20 | 0.57 | 0.23 | 0.23 |
| | 10 to 15 | 0.65 | 0.03 | 0.20 | 0.64 | 0.28 | 0.23 |
| | 15 to 20 | 0.45 | 0.01 | 0.16 | 0.53 | 0.25 | 0.62 |

Disks took under 0.03 of a core. The broadcasters were at their hosts' cap throughout, and the bids waited for the ledgers and then for the gateways.

| ms, with no fault | The limit | Half of the broadcasters | 90% | The last | Request p50 | p99 |
|---|---|---|---|---|---|---|
| Tap to the owner's stamp | 3 | 20 | 24 | 30 | 9 | 22 |
| Stamp, commit, receipt | 7 | 31 | 46 | 59 | 14 | 43 |
| Stamp, commit, a first screen | 7 | 42 | 58 | 74 | 15 | 47 |
| The lap | 260 | 519 | 638 | 893 | 211 | 587 |
| **Tap to screen** | 270 | 556 | 670 | 929 | 238 | **619** |

A broadcaster spent 17% of its machine computing, 13% in system calls and 40% in the tunnel. Its host took 14%. The last had 15,700 pages, and the one before it lost 0.65 of a core.
Bids on streams took at most 121 ms, and those over HTTP up to 229, so the gateways set the receipts' p99.

## What stands in the way

1. **The slowest cold ledger, for the first receipt.** After a power cut all three must answer the survey. One on a machine of half the speed listened after 3 s, and its thread then took turns of up to 2 s. It was blocked for most of those, on [a lock of the JVM's compilers](starting-fast.md#what-blocks-a-cold-ledger).
   [Lanes' redials](bugs/redials-swamped-a-cold-ledger.md) had made that far worse, and are mended.
2. **A survivor's cores, for a zone.** It let in about 500 pages a second beside its sweep and beats, and the fullest got 6,072. Even shares of 4,850 would need nearly 10 s at that rate.
3. **A port that opens after 2 s, for dials.** One dial of each page is refused, which costs two packets. Handshakes are down to 1.16 a page.
4. **Two two-core gateways, for receipts and errors.** A third of the storm's requests come over HTTP, and one lane on each machine is all but full with them.

## Wrong guesses, and wasted runs

- I took the time for pages to arrive as fixed, and spoiled or flawed five runs with too short a lead. It follows the gateways, which issue the tokens, and went from 69 to 114 s.
- We took a low priority to make compiling free. These hosts cap a machine's total, so it was charged to the lanes as stolen time.
- The load tool had three faults of its own that only these runs showed. [They are mended](bugs/load-tool-misled-after-faults.md).
- Twice the crowd was not run.
