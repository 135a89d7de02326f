# Earlier runs

The manual gave these figures until 0.5.0 was [measured as finished](measuring-0.5.0.md), and [the last section's](#from-the-manual-of-060) until [0.7.0 was](measuring-0.7.0.md). They are kept as they stood, because many were not run again:
the storm of 300,000 on one machine, other servers, a million watchers, 48 ledgers and 1,000 nodes.

## From the page on performance

Every run of Gavel had syncs, tokens and a fresh seed, and the checker was on unless a section says otherwise. None had a violation, and only [one run under faults](#faults-on-separate-machines) left requests unanswered.
[Load and fault tests](../docs/load.md#figures) defines the figures. A list gives every run in order.

Except [on separate machines](#on-separate-machines), all the nodes and the simulated bidders ran over loopback on one 32-vCPU AMD EPYC (Zen 5) virtual
machine, with Linux 6.18 or 7.3 and Temurin 25. Its host has other tenants, and at times slows everything by a half.
Unless a section says otherwise, its figures are from builds shortly before 0.2.0.

Only the storms of the first section and on separate machines have [clients that behave as the pages do](../docs/load.md#clients). The others have silent ones, without TLS unless they say so, and those cost a
gateway far less. To repeat them, add `--clients silent` to each command, and give `bench/storm` `TLS=0`.

### Pages on two-core gateways

Each of two gateways has two cores, 12,500 watchers over TLS, and a 24th of the full storm's bids. The load tool and the ledgers have other cores.
Each run is a new cluster's first storm. The build is from shortly before 0.5.0, and its load tool also drove 0.4.0, with `CLUSTER` set.
Two runs went side by side, on 16 cores each, and every kind of storm in this section ran once in each of three rounds. The host was busy, except in the last run of 0.4.0.
[The journal](storm-by-change.md) has more builds, and two runs after a later change to the pacing.

    GAVEL_CORES=4 PIN=apart GATEWAYS=2 bench/storm hot-lot --watchers 25000 --bids 1667 --clients pages

| | Gavel, `pages` | 0.4.0, `pages-0.4` |
|---|---|---|
| Bid-to-screen p50, ms | 77, 75, 102 | 589, 630, 249 |
| **Bid-to-screen p99, ms** | **175, 159, 218** | 1,688, 1,826, 835 |
| Receipt p99, ms | 26, 21, 35 | 380, 450, 65 |
| Outbid notice p99, ms | 36, 14, 36 | 1,027, 1,192, 61 |
| Close lateness, ms | 9, 11, 12 | 11, 20, 8 |
| Cores used by both gateways | 3.7, 3.5, 3.6 | 2.3, 2.0, 2.2 |
| By the load tool | 3.3, 3.3, 2.8 | 1.9, 1.9, 1.7 |
| The tool's longest stall, ms | 153, 35, 23 | 9, 9, 6 |

A run measures the gateways only if `tool_cores` is below `gateway_cores`, and `worker_stall_max_ms` and `send_lag_p99_ms` are small beside its times.
The tool is near that limit in the first column, so some of that time may be its own. [The journal](honest-load.md) has runs in which it was past it.

#### The archive, the feed and webhooks

The storm above has an archive in a local folder. These runs change one thing in its first column, and take the same settings and arguments.

| ms | Command | Bid-to-screen p99 | Receipt p99 |
|---|---|---|---|
| A reader follows the event feed | `bench/houses reader` | 200, 162, 153 | 35, 28, 19 |
| A webhook never answers | `bench/houses hung` | 180, 167, 161 | 33, 22, 24 |

A bid reached the feed's reader in 112, 101 and 97 ms at the median, and 222, 186 and 192 ms at p99.
On [an earlier build](storm-by-change.md#the-earlier-runs), `ARCHIVE=none` made the storm no faster.

With `bench/houses accounts` on eight cores, one house's settlements took 51, 53 and 48 ms at p99. Beside another house's hung receiver, they took 50, 52 and 53 ms.

The storm has few bids. This puts a steady 6,667 a second on a new cluster, without watchers:

    GAVEL_CORES=4 bench/archive --cost --ledgers 3 --gateways 1 --rate 6667

| | With an archive | `--archive none` |
|---|---|---|
| The three ledgers' CPU for a bid, µs | 379, 367, 374 | 373, 337, 369 |
| Receipt p99, ms | 45, 61, 55 | 51, 42, 46 |

Six ledgers stored 2 million lots and 10 million bids, rested for 30 s, and then lost every disk in a storm. Their archive, a local folder, was restored once onto each
of three sizes of cluster. The oldest lost receipt was 42 ms old.

    GAVEL_CORES=2 bench/archive --running --cores 2 --lull 30 --onto 6 3 12

| Seconds from starting the empty two-core ledgers | Three | Six | Twelve |
|---|---|---|---|
| Every shard is loaded | 27 | 21 | 17 |
| **Every shard serves** | **32** | **26** | **22** |
| Settlements have caught up | 42 | 33 | 28 |

Nodes take snapshots while they rest. A cluster that had no rest has more log to replay, and [takes longer](archive.md#at-full-size).

### On separate machines

These are small virtual machines on shared hosts, whose speeds differ up to twofold. Their network is a tunnel that runs on their own cores, with a round trip of about 2 ms.
The tunnel and the hosts' throttling leave a two-core gateway about 0.7 of a core in a storm.

The storm had 300,000 pages over TLS on 24 two-core gateways, three four-core ledger nodes, 40 sales, no archive and default settings. The builds and a bare C write loop took turns on the same machines,
and each run was a new cluster's first storm. `bench/fleet` ran them, with this load:

    gavel load hot-lot --watchers 300000 --sales 40 ...    # as in load.md, "On many machines"

| ms | Shortly before 0.5.0 | 0.4.0 and its pages | The bare loop |
|---|---|---|---|
| Bid-to-screen p50 | 304, 322, 360 | 372, 360, 362 | 77, 73, 72, 75 |
| **Bid-to-screen p99** | **875, 898, 944** | 2,341, 1,776, 1,666 | 328, 193, 195, 217 |
| Receipt p50 | 72, 69, 90 | 63, 48, 47 | |
| Receipt p99 | 190, 173, 196 | 1,041, 838, 866 | |
| Close lateness p99, of all 196 lots | 320, 267, 318 | 3,265, 454, 451 | |

The bare loop has no TLS and no bids. It and 0.4.0 write to one machine each, which costs the tunnel less than steered pages on all 24 do.

These runs are one each, with faults at the peak. No bid went unanswered.

| | Pages cut off | Current again, p50 and p99 | Receipt p99 | Close lateness p99 |
|---|---|---|---|---|
| One gateway is killed | 13,887 | 1.1 s, 8.5 s | 1.0 s | 3.3 s |
| Eight are, which leaves the other 16 at their limit of connections | 108,512 | 13 s; over 1% were not back after 50 s | 22 s | 3.9 s |

On 97 machines in four cells, four such evenings of 100,000 pages each had a bid-to-screen p99 of 765 to 1,009 ms, where one alone in one cell had 687. That is one run of a slightly earlier build.
[The journal](separate-machines.md) has it, the runs with sick machines, and where the time goes. `bench/plot` draws a run's `timeline.csv`.

#### Faults on separate machines

The [separately written checker](../testing/checker/README.md#faults-on-separate-machines) recorded 8.5 million requests while two-core nodes failed
under storms of 6,667 requests a second. It found no promise broken. Each timetable ran once on a build. The three-replica faults and the restarts ran on
3e78d70, and the rest on faaef59, which lacks one fix to a gateway's redialling. Both are builds from before 0.2.0, and no release has run these faults on separate machines.

| Worst, ms | Aim | Three replicas | Five |
|---|---|---|---|
| Gap in receipts, owner killed | 1,000 | 374 | 703 |
| Owner paused | 1,000 | 697 | 811 |
| Owner replaced: cut off, disk frozen, disk slow | 2,000 | 450, 1,063, 927 | 546, 1,122, 1,766 |
| Slowest error without a quorum | 3,000 | 2,582 | 2,962 |
| Watchers current again after a gateway's death | 5,000 | 3,247 | 4,706 |
| First receipt after a restart: 2,000 timers, 2 million | 5,000 | 3,130, 4,193 | Not run |
| Failovers in ten minutes of saturated CPUs | None | None | Not run |

A three-replica run on the earlier build missed. Its surviving gateway inherited two storms' clients, 8,000 sockets at once. Watchers took **7.9 s** to be current,
and **53 requests** went unanswered for 5 s. The restarts' report also failed, because that build's checker
[took a planned hand-over for a failover](independent-check.md#what-went-wrong-in-them).

### The storm on one machine

300,000 watchers on 24 gateways follow one lot that takes 20,000 bids in 3 s, a third of them retries. Another 39 sales run
beside it, over 2 million pending timers.

    PIN=1 GATEWAYS=24 RUNS=3 bench/storm hot-lot --watchers 300000 --sales 40 --timers 2000000

| | Few bids win (`hot-lot`) | Nearly all win (`all-accepted`) |
|---|---|---|
| Accepted | 977, 936, 989 | 13,330, 13,325, 13,286 |
| Refused | 12,382, 12,397, 12,307 | 11, 16, 55 |
| Repeated | 6,503, 6,535, 6,563 | 6,659 each |
| Bid-to-screen p50, ms | 91, 90, 88 | 90, 87, 85 |
| **Bid-to-screen p99, ms** | **209, 209, 191** | **214, 182, 180** |
| Receipt p99, ms | 16, 12, 14 | 14, 17, 13 |
| Outbid notice p99, ms | 15, 9, 9 | |
| Close lateness p99, ms | 30, 13, 20 | 17, 15, 12 |

Each column is one new cluster, whose first run followed straight after loading the timers. `PIN=1` gives each gateway and its
watchers one core, and keeps the ledgers off those. The limit is the kernel's time to write to a socket and read it.

These comparisons have no timers. Their rows ran in turn, each on a new cluster. A pair is its first and second storm.

| ms | Bid-to-screen p99 | Receipt p99 | Close lateness p99 |
|---|---|---|---|
| Shortly before 0.2.0 | 183, 220; 200, 211; 216, 187 | 9, 9; 13, 9; 11, 8 | 14, 10; 16, 8; 19, 10 |
| [The baseline](baseline.md) | 395, 209; 280, 279; 264, 200 | 368, 16; 195, 20; 135, 14 | 524, 173; 320, 183; 302, 175 |

On the host's worst day, when a write cost about twice as much, the storm took 369 to 474 ms in ten runs. While it was merely busy, and a bare write loop a
quarter slower, the storm took 292 to 357 ms in 18 runs. Six were these:

| ms | Bid-to-screen p99 | Receipt p99 | Close lateness p99 |
|---|---|---|---|
| Without approval | 310, 317, 292 | 13, 15, 17 | 13, 19, 12 |
| With `--approval` and spending limits | 305, 315, 324 | 12, 14, 14 | 20, 13, 14 |

#### TLS and five replicas

Each is a cluster's first storm. The five replicas shared one disk, and the load tool decrypted on the same machine.

    GATEWAYS=2 bench/storm hot-lot --watchers 20000

| ms | Plain, three replicas | `TLS=1` | `LEDGERS=5 REPLICAS=5` |
|---|---|---|---|
| Bid-to-screen p99 | 79, 84, 103 | 113, 121, 174 | 91, 80, 113 |
| Receipt p99 | 2.2, 3.0, 2.6 | 2.4, 2.6, 3.2 | 3.8, 3.9, 5.3 |

#### Ten minutes of steady load

    bench/storm steady --seconds 600 --bids 1200000 --watchers 20000

Receipt p99 was 8 ms. The slowest receipt in each minute took 23, 54, 26, 32, 31, 21, 97, 26, 106 and 57 ms. The load tool's own
longest stall was 444 ms, so the spikes may not be the cluster's.

### Beside other servers

`bench/peers` puts each server on one core with 12,500 watchers, and times them all with one client on the same changes.
[Its README](../bench/peers.d/README.md) has the method.

| Server | Bid-to-screen p99, ms | Memory for each further connection, without TLS |
|---|---|---|
| A bare C `write` loop | 82, 96, 89 | |
| **Gavel, taking one gateway's share of the bids** | **116, 115, 107** | 1.8 KB |
| Gavel, taking all 20,000 bids on that core | 149, 170, 140 | 1.8-2.3 KB |
| nginx 1.22.1 with nchan 1.3.6, at its best rate | 202, 210, 194 | 10.2 KB |
| nats-server 2.9.10, at its best rate | 346, 285, 353 | 26 KB |

Gavel's time includes the rules and a sync on a quorum. The others pass on ready-made states.

### Bids beside Valkey

Each system has three replicas of two cores, and Gavel's gateway has two more. One driver sends both the same bids from 2,000 connections, without TLS, watchers or an archive.
Valkey 9.1 runs a Lua script with synced replicas, and does far less for a bid. [The benchmark's README](../bench/bids.d/README.md) has the method. It counts answers, and does not run the checker.
The build is from shortly before 0.5.0. The host was busier in the third round.

    bench/bids gavel valkey

| Bids a second, at a p99 of 100 ms or less | Gavel | 0.4.0 | Valkey |
|---|---|---|---|
| One lot, on the stream | **74,600, 62,200, 89,500** | 20,800, 20,800, 25,000 | 30,000, 25,000, 17,300 |
| 40 uneven sales, on the stream | 62,200, 62,200, 62,200 | 25,000, 17,300, 20,800 | none, none, 20,800 |
| One lot, over HTTP | 59,500, 59,500, 49,600 | under 8,000, 9,600, under 8,000 | |
| One lot, 32 winning bids in each write | 107,400, 107,400, 107,400 | 43,200, 36,000, 36,000 | 43,200, 30,000, 30,000 |

The rates tried are a fifth apart. In the third round the driver was full in Gavel's first two lines. "None" is a run that was stopped before it reached that line.

| At 6,667 bids a second, over HTTP for Gavel | Gavel | 0.4.0 | Valkey |
|---|---|---|---|
| Receipt p99 in a new cluster's first storm, ms | **18, 13, 18** | 193, 138, 307 | 4, 4, 18 |
| In its second | 10, 11, 18 | 33, 80, 95 | 4, 4, 20 |
| Once warm | 9, 8, 10 | 35, 49, 50 | none, none, 8 |
| The three replicas' CPU for a bid in the first storm, µs | 407, 392, 430 | 243, 255, 135 | 154, 148, 147 |
| In the second | 348, 344, 379 | 316, 342, 186 | 150, 144, 136 |
| Once warm | 138, 141, 136 | 384, 277, 325 | none, none, 153 |
| The gateway's, once warm | 78, 79, 79 | 145, 148, 148 | |

The CPU of a new cluster includes its compiling.

| | Gavel | 0.4.0 | Valkey |
|---|---|---|---|
| The replicas' CPU for a bid at 30,000 a second, 32 in each write, µs | 42, 42, 54 | 98, 88, 75 | 49, 51, 54 |
| The gateway's | 18, 16, 21 | 27, 27, 32 | |
| From start to ready, s | 2.2, 2.0, 2.0 | 8.9, 9.0, 9.3 | 0.3, 0.3, 0.3 |
| A replica's memory when ready, MB | 221, 205, 222 | 542, 538, 543 | 13, 12, 12 |
| Its idle CPU after all the runs, % of a core | 4.7, 6.1, 8.0 | 18, 16, 6.3 | none, none, 0.8 |

#### With many bids stored

    bench/bids gavel --stored 10000000 --skip 6
    bench/bids gavel --soak 30

| | Result |
|---|---|
| Pipelined bids a second: fresh, and restarted with 10 million stored | 128,900 both times, in one run. The owner's thread is the limit |
| Bytes that a replica writes for a bid: up to 10 million, and after that | 405, 406; 363 |
| From killing all ledgers to the first read, in three restarts of one such cluster | 2.9, 2.5, 3.5 s |
| Receipt p99 in the next 3 s, at 6,667 bids a second | 440, 228, 309 ms, with no error |
| The largest replica's memory in the soak, with all processes on four cores | 530 MB at minute 8, 545 at 20 and 576 at 30 |

### Past capacity

    bench/overload
    bench/overload --limits gateway --ways stream --bidders 12500

This finds the most that a one-core gateway serves with 99% of bids decided in 0.5 s. It offers 2, 5 and 10 times that for 8 s, without TLS,
and then a tenth of it. Where the ledgers are the limit, all three share one core. The ranges cover those multiples in three runs of a build
shortly before 0.5.0. None had a `no_quorum` or an election. This benchmark counts answers, and does not run the checker.

| Limit | Bidders | Capacity, bids a second | Decided within 3 s, of capacity | Every new bid is decided within 3 s after | And 99% within 0.5 s after |
|---|---|---|---|---|---|
| Gateway | 3,000 streams | 14,000 to 21,000 | 126 to 221% | 1 s | 1 s |
| Gateway | 12,500 streams | 16,000 to 21,000 | 73 to 115% | 3 s | Over 5 s |
| Gateway | 3,000 over HTTP | 7,000 to 10,000 | 76 to 133% | 1 s | 2 to over 5 s |
| Ledgers | 3,000 streams | 21,000 to 26,000 | 75 to 117% | 2 s | 1 to over 5 s |
| Ledgers | 3,000 over HTTP | 9,000 to 10,000 | 81 to 97% | 1 s | 2 to over 5 s |

An overloaded lane can pass its capacity, because bids then share reads and writes. Times stay above normal for as long as the crowd's retries keep it full.

### Faults

| | Command | Result |
|---|---|---|
| Longest gap in receipts, owner killed | `bench/storm hot-lot --watchers 50000 --fault kill-owner` | 50, 64, 69 ms |
| Owner paused | `--fault pause-owner` | 358, 342, 357 ms |
| The same two with 300,000 watchers | The storm above, without timers, while the host was busy | 113 and 378 ms |
| Slowest error without a quorum | `--watchers 50000 --fault no-quorum`, with `RUNS=3` | 2.18, 2.15, 2.27 s |
| An empty node holds 900,000 bids again, under 8,000 a second, on one core | `bench/recovery repair` | 4.1 s |

These times need free CPU. While the host was busy, a kill's gap was 105 to 419 ms and a pause's 376 to 410. On a machine that other programs saturate, the
[timeout grows](../docs/consensus.md#failover), and a paused owner costs 1.6 to 1.7 s.

#### Restarting every node

About 9,000 lots are overdue when the nodes start.

    GATEWAYS=2 bench/storm hot-lot --fault restart --timers 2000000

| | 2,000 timers, three clusters | 2 million, `RUNS=3` |
|---|---|---|
| First receipt, s after the start | 2.31, 2.24, 1.96 | 2.11, 2.06, 2.26 |
| Overdue lots all closed, s after the start | 2.28, 2.52, 2.30 | 2.51, 2.54, 2.60 |
| Receipt p50 of bids sent between the two, ms | none sent, 29, 20 | 28, 27, 26 |
| Their p99, ms | none sent, 89, over 1% were disconnected and sent again | 60, 81, 57 |
| A ledger's peak memory, MB | 615, 621, 609 | 678, 697, 611 |

### Closes and catalogues

| | Command | Result |
|---|---|---|
| 20,000 watched lots due together in a new cluster, shortly before 0.5.0: close lateness p99 | `GAVEL_CORES=2 GATEWAYS=2 bench/storm mass-close`, on 14 cores | 0.61, 0.63, 0.67 s |
| All settled | | 3.4, 3.7, 3.2 s |
| Importing 10,000 lots with `gavel import` | `bench/catalogue` | 0.88, 0.90, 0.78 s |
| Over HTTP | | 0.48, 0.60, 0.50 s |
| Exporting them | | 0.13, 0.19, 0.12 s |
| Importing 100,000 with `gavel import` | | 5.3, 4.3, 4.9 s |
| Over HTTP | | 4.5, 4.6, 4.9 s |
| Exporting them | | 1.19, 0.92, 1.13 s |

### Searching

`bench/search` times searches over HTTP and on the bidder's page in Chromium. These are medians of three runs, on 16 cores of an idle EPYC virtual machine, over loopback with no TLS.

| ms | 50 lots | 50,000 lots |
|---|---|---|
| A word that only the last lot has | 5 | 4 |
| Two common words that share no title | 3 | 12 |
| A sale's first search on its owner | 47 | 498 |
| On the page, which waits 120 ms for another key | 136 | 138 |
| A bid's p99 in the same sale, beside over 1,200 searches a second | 12 | 11 |

### Every feature

`bench/features` times 56 operations over HTTP, the stream, the commands and the pages, and checks each answer. Meanwhile
it bids in another sale, whose slowest receipt took 46 ms. These are from one run, and include the slowest of each kind.

| ms | 500 lots | 50,000 lots |
|---|---|---|
| A pause, withdrawal, void, adjustment or hammer | 9 to 22 | 10 to 31 |
| Import a catalogue as xlsx | 56 | 2,811 |
| List every lot | 33 | 1,110 |
| List every invoice | 52 | 1,345 |
| Open the bidder's page | 253 | 206 |
| A dealer's bids and invoice on that page | 162 | 1,222 |
| Open the clerk's console | 209 | 1,399 |
| Open a staff page | 48 to 167 | 82 to 753 |
| `gavel status` | 794 | 915 |
| `gavel backup` | 835 | 3,024 |
| `gavel restore` | 1,507 | 5,744 |
| `gavel up --detach` | 3,521 | 3,349 |
| `gavel down` | 5,505 | 5,432 |

## From the page on sizing

Unless a section says otherwise, these runs used [separate small virtual machines](#on-separate-machines),
with syncs, tokens and the checker on. They come from an older processor and a build whose sweep cost more, on which the
300,000-watcher storm took 323 to 470 ms. Each figure is one run unless it is a list. No run had a violation or an
unanswered bid. CPU is the median machine's, then the busiest one's. It includes the network's tunnel, and at about 75%
the host starts to throttle a machine.

### How many machines

Rehearse your own size with [`gavel load`](../docs/load.md#on-many-machines). The rules below come from separate machines, with silent watchers and builds before 0.5.0.
On one machine, 0.5.0 [decides about three times the bids](#bids-beside-valkey) of 0.4.0, and [reaches real pages](#pages-on-two-core-gateways) much sooner.
The rules have not been raised for that, because a real network takes its own share of the cores.

| Connected bidders | Two-core gateways, for a p99 of 230 to 700 ms, by processor | For about half of that | Ledger nodes | Evidence |
|---|---|---|---|---|
| 12,500 | 2 | 3 | 3 of four cores | Below the sizes that have run |
| 100,000 | 8 | 16 | 3 of four cores | The same |
| 300,000 | 24 | 48 | 3 of eight cores | Run on 24, with four-core ledgers |
| 1 million | 80 | 160 | 3 of eight cores, and more for many busy sales | Run on both |
| 3 million | 240 | 480 | The same | Not run |

| Limit | Rule | Why |
|---|---|---|
| Watchers | 6,250 for each gateway core | Bid-to-screen is the time to write to all of a gateway's watchers once |
| Connections | 19,000 a gateway, with a limit of 20,000 open files | The [default `--max-connections`](../docs/stream.md#a-full-gateway) follows the machine. After a zone is lost, the other two must admit everyone, so add an eighth to the first column |
| One sale | 200,000 bids in 3 s on an eight-core owner | One thread orders a sale, and more ledger nodes do not help it. At that rate it has nothing to spare |
| Many sales | Plan on 2,000 bids a second for each ledger core | At 48 nodes that gave a p99 of 0.4 to 0.7 s, and 5,200 gave 3 to 6 s |
| Memory | A ledger [under steady load](#with-many-bids-stored) stayed under 600 MB for 30 minutes. Give it 1 GB | Its heap may grow to 640 MB while a replica catches up, or with very many watched lots. [Sizing](../docs/sizing.md) has the budgets |
| Pending lots | 20 million take 1.7 GB of each node's disk, with three nodes | Memory and restart time do not grow with them |

### A million watchers of one lot

    gavel load hot-lot --clients silent --watchers 1000000 --bids 200000 --bidders 20000 --sales 40 ...

| Two-core gateways | Bids in 3 s | Bid-to-screen p50 | p99 | Receipt p99 | Errors | Gateway CPU | Ledger CPU, of eight cores |
|---|---|---|---|---|---|---|---|
| 80 | 20,000 | 146 ms | 349 ms | 62 ms | 0 | 74, 77% | 33, 41% |
| 80 | 200,000 | 206 ms | 476 ms | 140 ms | 0 | 72, 74% | 26, 51% |
| 160 | 200,000 | 99, 269, 191 ms | 225, 681, 346 ms | 93, 579, 259 ms | 0 | 75, 80% | 25 to 44, 54% |

With 80 gateways the sweep is the limit, and the owner's thread was 91% busy. With 160 the wait for the receipt decides
the result.

### More ledger nodes

A unit is three two-core ledger nodes, two three-core gateways, and 40 sales of uneven size. All bidders use all gateways.
Each 20 sales are one `gavel load steady --clients silent --sales 20 --seconds 5 --retries 0`, and times are the worst of those.
`bench/scale-out` does the same on one machine.

| Ledger nodes | Offered 12,000 a second a unit: answered, receipt p99 | Offered 24,000 | Offered 40,000 | For each ledger core | Of linear | Ledger CPU | Gateway CPU |
|---|---|---|---|---|---|---|---|
| 3 | 11,858, 71 ms | 23,621, 217 ms | 38,510, 1.7 s | 6,400 | | 75, 77% | 73, 76% |
| 12 | 46,475, 204 ms | 90,129, 876 ms | 140,941, 3.3 s | 5,900 | 91% | 76, 79% | 72, 76% |
| 48 | 179,644, 653 ms | 332,082, 3.3 s | 496,650, 6.0 s | 5,200 | 81% | 75, 81% | 72, 76% |

The last four columns are at 40,000, where both kinds of machine are full. Only 48 nodes at that rate gave errors: 41,166
lost connections and 349 `outcome_unknown` in 3.2 million bids. Receipts slow down as the cluster grows, though the load
on each node does not.

### Changes under load

Two-core ledger nodes and gateways take 2,000 bids a second in 40 sales, with no load balancer. A zone is two of six
ledger nodes and two of six gateways. `bench/operations` makes the same changes on one machine.

| Change | Receipt p99, before and during | Longest gap | Bids cut off, then answered | Watchers current again |
|---|---|---|---|---|
| Three ledger nodes become six | 30, 41 ms | 14 ms | 0 | |
| A node loses its disk, and is started again empty | 23, 24 ms | 13 ms | 0 | |
| Rolling restart of three ledger nodes and three gateways | 43, 51 ms | 326 ms | 1 in 280,000 | 0.4 s |
| A zone is killed | 23, 31 ms | 15 ms | 66 | 0.7 s |
| A zone freezes for 12 s | 23, 1,423 ms | 1.3 s | 696 | 4.0 s |

A bid that a copy through another gateway answered first is not counted as cut off.

Version 0.2.0, on one machine, at the same rate. No run had an error unless it says so.

| Change | Receipt p99, before and during, ms |
|---|---|
| `PIN=1 bench/operations double` | 4.8, 4.4 |
| `replace` | 3.2, 3.6 |
| `restart` | 3.5, 3.5; 2.6, 4.7; 3.2, 4.1, with one bid cut off and then answered |
| `gavel restart` behind [HAProxy](../docs/deploying.md#the-load-balancer), with bids for all but its last seconds | 4.4, 5.3; 5.0, 4.7; 4.2, 5.4 |
| `bench/recovery move`, of 2.5 million lots, with one core a node | 12, 15 |

### Restart with many timers

    gavel load hot-lot --clients silent --fault restart --timers 20000000 --watchers 500 --bids 2000

| Pending lots | First receipt after every node starts | A ledger's peak memory |
|---|---|---|
| 2 million | 6.7, 6.3, 5.9 s | 679 MB |
| 20 million | 4.8, 6.3, 4.3 s | 688 MB |

Compare only the two rows: they come from version 0.1.0 on one 32-vCPU machine, while other work kept the load average between 59 and 86.

### 1,000 nodes

399 one-core ledger nodes, 300 one-core gateways, 300 machines of simulated bidders and the accounts receiver ran ten
evenings at once: 400 sales, 600,000 watchers, and ten lots that each took 20,000 bids in the same 3 s. The directory had
registered every node and created 1,596 shards 17 s after the nodes began to join.

| | Bid-to-screen p99: median evening, worst | Receipt p99 | Longest gap | Errors, each then retried |
|---|---|---|---|---|
| 44 ledger nodes and 10 gateways are killed at the peak, 35 s after the cluster started | 1.6, 4.3 s | 1.2, 8.0 s | 0.3, 2.0 s | 89,583 `overloaded`, 7,696 `outcome_unknown`, 1,650 lost connections |
| No fault, three minutes later | 0.8, 2.2 s | 0.5, 4.7 s | 0.1, 0.6 s | 27,504 `overloaded` |

In between, the dead nodes' replicas were rebuilt and the cluster became healthy by itself. A one-core machine is too
small to own a hot lot.

## 0.5.0 beside 0.4.0

These tables left the page on performance when 0.6.0 was measured. Their methods are still [there](../docs/performance.md).

Pages on two-core gateways:

| ms | 0.5.0 | 0.4.0 and its pages |
|---|---|---|
| Bid-to-screen p50 | 64, 68, 67 | 303, 299, 248 |
| **Bid-to-screen p99** | **151, 153, 147** | 1,278, 1,116, 650 |
| Receipt p99 | 22, 34, 15 | 418, 98, 54 |
| Outbid notice p99 | 28, 20, 19 | 756, 124, 62 |
| Close lateness | 8, 8, 11 | 9, 10, 10 |

A crowd that arrives in a storm:

| | 0.5.0 | 0.4.0 and its pages |
|---|---|---|
| Half of the newcomers are current after, s | 4.0, 4.9, 3.8 | 19, 20, 19 |
| All of them, s | 10.5, 11.1, 10.2 | Over 1% were not by the run's end |
| The others' bid-to-screen p99 meanwhile, ms | 327, 442, 328 | 1,154, 1,193, 1,092 |
| Receipt p99, ms | 58, 82, 47 | 5,657, 5,808, 5,607 |
| Close lateness p99, ms | 23, 24, 20 | 55, 131, 64 |

Beside Valkey:

| Bids a second, at a p99 of 100 ms or less | 0.5.0 | 0.4.0 | Valkey |
|---|---|---|---|
| One lot, on the stream | **62,200, 74,600, 89,500** | 17,300, 25,000, 20,800 | 25,000, 20,800, 20,800 |
| 40 uneven sales, on the stream | 89,500, 62,200, 74,600 | 17,300 each time | 20,800 each time |
| One lot, over HTTP | 71,400, 71,400, 59,500 | 8,000 once, and twice less | |
| One lot, 32 winning bids in each write | 89,500, 89,500, 154,700 | 30,000, 36,000, 36,000 | 30,000 twice, and once less |

What those bids cost:

| Cost | 0.5.0 | 0.4.0 | Valkey |
|---|---|---|---|
| Receipt p99 in a new cluster's first storm of 6,667 bids a second, ms | **21, 25, 15** | 139, 106, 235 | 5, 6, 8 |
| The three replicas' CPU for a bid in that storm, µs | 406, 450, 422 | 284, 233, 251 | 143, 139, 140 |
| The same once warm | 124, 116, 119 | 377, 365, 368 | 151, 147, 148 |
| The gateway's, once warm | 77, 73, 77 | 146, 147, 147 | |
| The replicas' at 30,000 a second, 32 in each write, once warm | 37, 36, 46 | 91, 109, 100 | 48, 53, 49 |
| From start to ready, s | 3.3, 3.0, 2.8 | 9.4, 9.2, 8.9 | 0.3 each time |
| A replica's memory when ready, MB | 213, 216, 228 | 550, 544, 543 | 13 each time |
| Its idle CPU half a minute later (`bench/idle --settle 30`), % of a core | 4.4, 4.7, 4.8 | 5.0, 5.0, 5.2 | |

Failovers, and restarts with 2 million timers:

| | 0.5.0 | 0.4.0 |
|---|---|---|
| Longest gap in receipts when the owner is killed, ms | 74, 81, 105 | 98, 107, 91 |
| When it is frozen, ms | 383, 387, 399 | 409, 401, 411 |
| From starting every node to the first receipt, s | 3.8, 3.8, 5.0 | 2.6, 2.6, 3.0 |
| To the last overdue lot's close, s | 7.3, 7.2, 8.7 | 5.1, 5.0, 5.3 |
| A ledger's peak memory after that start, MB | 307, 297, 288 | 681, 603, 579 |

Closing many lots at once:

| 20,000 watched lots fall due in one millisecond | 0.5.0 | 0.4.0 |
|---|---|---|
| Close lateness p99, s | 0.74, 0.61, 0.57 | 0.86, 0.81, 0.73 |
| All are settled after, s | 3.7, 3.0, 3.3 | 4.4, 4.0, 4.2 |

## From the manual of 0.6.0

Except for the ten evenings, all nodes and clients ran over loopback on one 32-vCPU AMD EPYC virtual machine, with Linux 6.18 and Temurin 25.
Syncs and tokens were on. Systems that are compared ran side by side on cores of their own, and shared one disk. Each run had a new cluster unless the text says otherwise, and a list gives every run.
`bench/storm` and `bench/arrivals` check every answer.

### Pages on two-core gateways, before 0.7.0

The full storm is 20,000 bids on one lot in 3 s, before 300,000 watchers on 24 gateways. This is a twelfth of it. Each of two gateways has two cores and 12,500 clients
that [behave as the bidder's page does](../docs/load.md#clients), over TLS. The ledgers and the load tool have twelve other cores.

    GAVEL_CORES=4 PIN=apart GATEWAYS=2 bench/storm hot-lot --watchers 25000 --bids 1667

| 0.6.0, ms | Two whole cores | 12,500 pages with `PIN=starved` | 300,000 silent watchers without TLS, which fill the machine |
|---|---|---|---|
| Bid-to-screen p50 | 67, 73, 69 | 577, 658, 343 | 239, 228, 212 |
| **Bid-to-screen p99** | **159, 170, 154** | 2,122, 2,630, 1,005 | 649, 633, 636 |
| Receipt p99 | 18, 21, 15 | 245, 431, 81 | 1,379, 149, 180 |
| Close lateness p99 | 11, 11, 11 | 10, 15, 15 | 215, 201, 267 |

To [drive another version](../docs/load.md#comparing-two-builds), name its launcher in `CLUSTER`.

### A crowd that arrives in a storm, before 0.7.0

A two-core gateway serves 6,000 pages over TLS. While they bid and 100 lots close, 12,500 more dial it within one second.

    bench/arrivals crowd

| | 0.6.0 |
|---|---|
| Half of the newcomers are current after, s | 4.9, 4.0, 4.6 |
| 99% of them, s | 10.2, 9.0, 9.3 |
| Receipt p99, ms | 56, 50, 51 |
| Close lateness p99, ms | 23, 26, 31 |

### Ten evenings of 0.5.0

Ten evenings have run at once only with 0.5.0, on 250 gateways and 30 ledger nodes in ten cells. Five gateways and one ledger node kept freezing or crashing, and the pages used the healthy gateways.
In that **one run**, the evenings' bid-to-screen p99 was 1,118 to 1,851 ms, their receipts' 403 to 1,615 and their closes' 1,053 to 1,433, with no error or violation.
When a million of the 3 million pages came to one lot while machines were sick, some were still not in after three minutes, in [three runs of three](ten-evenings.md).

### Bids beside Valkey, before 0.7.0

Each system has three replicas of two cores, and Gavel's gateway has two more. One driver sends them the same bids from 2,000 connections, without TLS, watchers or an archive.
Valkey 9.1 runs a Lua script with synced replicas, and does far less for a bid. The driver counts answers and does not check them. [Its README](../bench/bids.d/README.md) has the method.

    bench/bids gavel valkey

| Bids a second, at a p99 of 100 ms or less | Version | Gavel | Valkey |
|---|---|---|---|
| One lot, on the stream | 0.6.0 | **62,200, 43,200, 62,200** | Under 20,800, then 25,000, 20,800 |
| 40 uneven sales, on the stream | 0.5.0 | 89,500, 62,200, 74,600 | 20,800 each time |
| One lot, over HTTP | 0.5.0 | 71,400, 71,400, 59,500 | |
| One lot, 32 winning bids in each write | 0.5.0 | 89,500, 89,500, 154,700 | 30,000 twice, and once less |

The rates that are tried are a fifth apart. The driver was itself full in four of the twelve runs of 0.5.0.

| Cost | 0.5.0 | Valkey |
|---|---|---|
| Receipt p99 in a new cluster's first storm of 6,667 bids a second, ms | **21, 25, 15** | 5, 6, 8 |
| The three replicas' CPU for a bid in that storm, µs | 406, 450, 422 | 143, 139, 140 |
| The same once warm | 124, 116, 119 | 151, 147, 148 |
| The gateway's, once warm | 77, 73, 77 | |
| The replicas' at 30,000 a second, 32 in each write, once warm | 37, 36, 46 | 48, 53, 49 |
| From start to ready, s | 3.3, 3.0, 2.8 | 0.3 each time |
| A replica's memory when ready, MB | 213, 216, 228 | 13 each time |
| Its idle CPU half a minute later (`bench/idle --settle 30`), % of a core | 4.4, 4.7, 4.8 | |

A new cluster's CPU includes compiling, which runs at a low priority.

#### With many bids stored, before 0.7.0

    bench/bids gavel --stored 10000000 --skip 6

This stores 10 million bids on one lot, and then kills and restarts every ledger. The last three of its four runs were on a very busy host.

| | 0.5.0 |
|---|---|
| Bids a second when fresh, 32 in each write | 128,900. The other runs gave no figure |
| With all stored, after the restart | 107,400, 107,400, 89,500, 107,400 |
| Bytes that a replica then writes for a bid | 399, 420, 403, 373 |
| Receipt p99 of the first storm after the restart, ms | 62, 31, 1,703, 146. In the third, 3,486 bids failed |

`bench/bids gavel --soak 42` adds about 600,000 requests and 30,000 lots a minute. In one run on four shared cores, the largest ledger held 540 MB at minute 10, 581 at minute 30 and 584 at minute 42.

### Past capacity, before 0.7.0

    bench/overload

This finds the most bids that a deliberately small cluster serves, and offers 2, 5 and 10 times that for 8 s. The limit is one core, which either the gateway has or all three ledgers share.
The ranges cover three runs of builds shortly before 0.5.0, without TLS.

| Limit | Bidders | Capacity, bids a second | Decided within 3 s, as a share of capacity |
|---|---|---|---|
| Gateway | 3,000 streams | 14,000 to 21,000 | 126 to 221% |
| Gateway | 12,500 streams | 16,000 to 21,000 | 73 to 115% |
| Gateway | 3,000 over HTTP | 7,000 to 10,000 | 76 to 133% |
| Ledgers | 3,000 streams | 31,000 to 59,000 | 64 to 111% |
| Ledgers | 3,000 over HTTP | 9,000 to 10,000 | 81 to 97% |

An overloaded gateway can pass its capacity, because bids then share reads and writes. Within 3 s of the overload's end, every new bid was again decided in 3 s.
The crowd's retries can keep answers slower than usual for over 5 s.

### Beside another house's flood, before 0.7.0

    bench/neighbours

One house floods a gateway of one lane, without TLS. These are another house's closes in the same shard, in [two or three runs](errands.md). None had an error or a moved end.

| Flood | Latest close, s | Median, ms |
|---|---|---|
| 60,000 bids a second on pages' streams | 0.2 to 0.3 | 176 to 210 |
| 20,000 registrations a second, of which 5,000 to 7,000 are served | 0.7 to 1.1 | 168 to 234 |
| One bidder on 15,000 connections | 0.3 to 0.5 | 11 to 14 |

### Failovers and restarts, before 0.7.0

    GAVEL_CORES=2 GATEWAYS=2 bench/storm hot-lot --bids 6000 --fault kill-owner    # or pause-owner
    GAVEL_CORES=2 GATEWAYS=2 RUNS=3 bench/storm hot-lot --clients silent --fault restart --timers 2000000

The second command kills and restarts every node of one cluster three times, without TLS. It holds 2 million pending lots, and about 9,000 are overdue at each start.

| | Version | Result |
|---|---|---|
| Longest gap in receipts when the owner is killed, ms | 0.5.0 | 74, 81, 105 |
| When it is frozen, ms | 0.6.0 | 388, 398, 402 |
| From starting every node to the first receipt, s | 0.5.0 | 3.8, 3.8, 5.0 |
| To the last overdue lot's close, s | 0.5.0 | 7.3, 7.2, 8.7 |
| A ledger's peak memory after that start, MB | 0.5.0 | 307, 297, 288 |
| To the first receipt as 12,500 pages return, s | Before 0.7.0 | 10.1, on a busy host |
| To the first receipt with only 2,000 timers, s | 0.6.0 | 4.2 to 5.3, and 13 to 15 on a busy host |

Each cluster of 0.5.0 had ten or eleven cores. On a saturated machine the [election timeout grows](../docs/consensus.md#failover), so a frozen owner costs more.

### Closing many lots at once, before 0.7.0

    GAVEL_CORES=2 GATEWAYS=2 bench/storm mass-close

| 20,000 watched lots fall due in one millisecond | 0.5.0 |
|---|---|
| Close lateness p99, s | 0.74, 0.61, 0.57 |
| All are settled after, s | 3.7, 3.0, 3.3 |

### Restoring from the archive, before 0.7.0

    GAVEL_CORES=2 bench/archive --running --cores 2 --lull 30 --onto 6 3 12

Six ledgers stored 2 million lots and 10 million bids, rested for 30 s, and then lost every disk in a storm. The oldest lost receipt was 42 ms old.
Every shard served again after **32, 26 and 22 s** on three, six and twelve empty two-core ledgers. That is one run, shortly before 0.5.0, with the archive in a local folder. A restore now also asks the old cluster through the store, which can add 6 s.
A cluster that has had no rest has more log to replay, and [takes longer](archive.md#at-full-size).

### Every feature, before 0.7.0

`bench/features` times over 90 operations through HTTP, the stream, the commands and the pages, and checks their answers. These are medians of three runs of 0.5.0, each with two-core nodes on ten cores.
Meanwhile it bids in another sale of the same owner. The slowest of those receipts took 227 ms, during the new cluster's first import.

| ms | 500 lots, 200 bidders | 50,000 lots, 20,000 bidders |
|---|---|---|
| A pause, withdrawal, re-offer, cancellation, renumbering or commission bid | 6 to 23 | 5 to 28 |
| Preview a CSV catalogue | 76 | 2,404 |
| Import it | 54 | 4,538 |
| Import a change to every lot | 166 | 7,196 |
| Import 20 or 2,000 commission bids | 9 | 56 |
| Strike one of a lot's 100 or 10,000 bids | 22 | 215 |
| A bid that extends 100 linked lots | 17 | 17 |
| Search for a lot | 4 | 5 |
| Search for a bidder | 7 | 522 |
| Read a watch list of 5 or 500 lots | 6 | 27 |
| List every lot | 75 | 1,522 |
| Export the results | 45 | 1,098 |
| Read the sale's whole event feed | 164 | 3,926 |
| Erase a bidder from every sale | 97 | 204 |
| Revoke a bidder's tokens | 16 | 16 |
| Open the bidder's page | 345 | 284 |
| Open it for a dealer with bids on 50 or 5,000 lots | 586 | 1,305 |
| Open the clerk's console | 393 | 381 |
| `gavel backup`, of four such sales | 1,157 | 4,544 |
| `gavel restore` | 2,279 | 10,108 |
