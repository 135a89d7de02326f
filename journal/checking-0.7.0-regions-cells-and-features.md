# Checking regions, cells and the new commands of 0.7.0

**Problem.** No outside record had been judged across regions. [Far quorums' pacing](real-links.md#a-quorum-across-regions), [errands](errands.md) and [files of bids in parts](sealed-book.md#a-file-in-parts) had met faults only in their own tests.
A separately run test, which wrote none of the product, gave [the outside checker](../testing/checker/README.md#regions) regions and two new kinds of traffic, and ran it on six cores of a busy machine. [Another](checking-0.7.0.md) took the seven promises in one cell.

**Result.** No receipt was lost, no answer was wrong, and no bid or row that a working gateway read in time was refused. No product code was changed.
Closes of contested lots miss their aim. Five ledgers with their gateways and relays filled the six cores, and [one such run](#five-replicas-on-full-cores) took no bid for 18 s. On nine they met every aim of their drills.

## What is promised

| The manual says | Checked by |
|---|---|
| The seven promises hold across regions, at gateways and broadcasters, while links are cut one way or flap | The checker's 40 checks, in every `far-` run |
| Distance and 1% loss cause no error, lost lease or moved end | The aims of `calm` and `lossy`, and of each run's first 20 s |
| A far bid counts from when its gateway read it | A ping behind each bid. Some lot ends every 250 ms |
| A home binds a sale's replicas, and gets 503 and never 409 while the cluster forms | Each sale's owner and replicas, before and after faults |
| A house survives the zone or region that it chose to, and owners return a minute later | `losses` |
| A file's rows count from its last byte, in order and once. After a fault it can be sent again | `bid-files`, also in every `far-` run |
| No close waits for a flood of registrations, but a bid behind one still counts | `errands` |
| Either/or buys one lot. A sealed book shows nothing early. Platforms, charges, conditions, the rostrum's aids and profiles follow their rules | A sale for each, with every request sent to two gateways, in every run but the planted ones |
| A lost cell is restored while the others go on, says what was lost, and charges nobody twice. The directory outlives it | `lost_cell.py`, `lost_cell_mishaps.py` |
| Retired and cold sales read the same through faults, revivals and restores. A period deletes what it should, and nothing unsettled | `past_sales.py`, `cold_store.py`, `cold_store_faults.py` |

## The runs

Every run that was judged is listed. Requests are the checker's, with retries. Files are those sent, and those that were in time at a working gateway. "Held" means no violation and no missed aim.

| Commit | Run | Faults | Requests | Files | Verdict |
|---|---|---|---|---|---|
| `60963252` | `far-region-3-links` | Four one-way cuts, two flapping links | 60,481 | | Answers held. One [false alarm](#the-checks-own-mistakes) |
| | `bid-files` | Nine failovers, two sick gateways, no quorum | 67,441 | 53, 47 | Held, but for a row of the drill's own that was too low |
| | `errands` | The same | 68,568 | | Held. Only 6 floods, with 72 bids behind errands |
| | `far-region-5-losses` | Each region dies; London is cut off | 140,727 | 88, 68 | Answers held. Full cores, and 13 missed aims |
| `c802071c` | `far-region-5-losses` | Each region dies | 80,614 | 54, 46 | Answers held. Full cores, and 4 missed aims |
| | `errands` | As above | 113,803 | | Answers held, for 26 floods and 239 bids. Full cores: no quorum for 22 s, and errors of 3.2 and 3.6 s |
| | `far-region-3-losses` | Each region dies | 35,422 | 18, 16 | Held |
| | `far-zone-5-losses` | Three zones die, one freezes, Hong Kong dies | 37,589 | 23, 20 | Answers held. Another drill filled the cores, and three gaps were 2.4 to 3.6 s |
| | `far-region-3-lossy` | 1% loss | 14,095 | 6, 6 | Held |
| | `far-cells-links` | Cuts and flaps, with guests | 40,188 | 32, 21 | Held |
| `4e46dc1a` | `far-region-3-owners` | 1% loss, four stalls, three failovers | 27,149 | 12, 11 | Held. Hong Kong's gateway then lost one shard's lease for 27 s, as its ledger caught up |
| `f363602c` | `far-region-5-losses`, on nine cores | Each region dies | 35,453 | 20, 16 | Held |
| | `far-zone-5-losses`, on nine | As above | 34,781 | 33, 29 | Held |
| | `errands` | As above | 63,853 | | Held, with 69,000 registrations and 283 bids behind errands |
| | `bid-files` | As above | 66,592 | 67, 61 | Held |
| | `far-cells-calm` | None | 11,282 | 9, 9 | Held |
| | `far-region-3-cut-off` | London is cut off with its bidders | 15,790 | 8, 7 | Held |

The last two commits have the same servers. Only the last one's runs set the home while the cluster formed.
Promise 7 leaves out a gateway that is dead or has lost its lease, and up to 59 timely bids a run were lost at those. The runs that traced such bids, from `far-region-3-losses` on, left none without that cause or a broadcaster's like one.

| Commit | Drill | Compared | Verdict |
|---|---|---|---|
| `4e46dc1a` | `lost_cell.py` | Six sales' receipts, and the books | Held. Each lost sale lost one receipt, after the printed time |
| | `lost_cell_mishaps.py killed` | 120 pages, 60 old keys, 1,083 receipts | Held. One was lost, 0.2 s after that time |
| | `past_sales.py kills` | 90 pages, 45 old keys, 1,537 events | Held |
| | `cold_store_faults.py kills` | 60 pages and 32 old keys, after six faults and a restore | Held |
| | `cold_store_faults.py periods` | Pages, old keys, backups and objects after 3 and 21 days | Held |
| `f363602c` | `lost_cell.py two`, on three cores | Receipts and books, with the directory lost too | Answers held. **The other cell had a gap of 1.62 s,** against an aim of 1. One run before 0.8.0, on four cores, had 0.51 s; the first was not traced |
| | The same on six, to see when that gap falls | | Held. It was 0.55 s, late in the restore |
| | `cold_store_faults.py cell` | 180 pages | Held |
| | `cold_store.py` | 60 pages, as the store is down, rekeyed, restored from and lost | Held |
| | `past_sales.py replaced-disks` | 30 pages | Held |

Five more runs ended unjudged, one for too short a lead-in and four for want of cores.

## Figures

Round trips are 80, 200 and 280 ms, plus up to 10, through a relay of packets. Each figure is one run, but for the storms.

| | Aim | Seen |
|---|---|---|
| Errors, lost leases or moved ends at 1% loss, surviving a region | None | None in 100 s |
| London dies, with a replica in each region | No receipt lost, bids in 2 s | None lost, and a gap of 1.49 s. Closes were up to 1.6 s late |
| New York or Hong Kong dies | | Gaps of 0.6 and 0.9 s |
| Closes, surviving a region, with lots contested to the end | 380 ms | Median 481 and worst 893, and 785 and 1,203 at 1% loss. **Missed** |
| Closes, surviving a zone, likewise | 380 ms | Median 324 and worst 601, and 315 and 658 with guests. **Met at the median only** |
| London dies, with five replicas as two, two and one | As above | None lost, and a gap of 1.53 s. Owners were home within 80 s of its return |
| A zone dies or freezes, with five replicas | | Gaps of 0.6 to 1.1 s, and no error |
| Receipts in London, New York and Hong Kong, surviving a region | | Medians of 108, 193 and 392 ms with three replicas, and 103, 188 and 393 with five |
| A cell is lost | Its sales in 60 s, no gap over 1 s elsewhere | 23.8 s and 0.28 s |
| The directory's cell is lost | A revocation and a new sale in 5 s | 2.6 and 3.1 s |

### At home, against one region

`bench/regions` ran in namespaces on a 32-core virtual machine, at `c802071c`, alternately with and without `--round-trips`. Three ledgers were in London, and each region had a gateway, a broadcaster and 300 watching pages.
600 pages in London sent 12,000 bids in 8 s. No run had an error, a violation or a moved end. Times are in ms.

| | No delays | With delays |
|---|---|---|
| London's bid-to-screen, p99 | 30, 24, 80 | 15, 57, 22 |
| Its median | 12, 11, 23 | 7, 22, 8 |
| New York's p99 | 30, 34, 85 | 103, 155, 116 |
| Hong Kong's p99 | 30, 26, 81 | 384, 438, 409 |
| A bare echo from Hong Kong, p99 | 4, 3, 4 | 463, 459, 458 |
| The hot lot's close | 12, 24, 21 | 223, 229, 251 |

**The aim of 1.1 times is met by the medians, 22 against 30, but runs differ by far more than a tenth.** The host withheld 120 and 11 core-seconds in the two worst. So this shows no cost at home, and could not show a small one.
No bidder was far away, since a far bid cannot reach London's screens in under 140 ms. The far screens include [the tool's clock error](real-links.md#the-runs).

## Planted violations

| Planted | In | Caught by |
|---|---|---|
| A bid behind an errand is put aside with it | The gateway | `errands`: 10 of 60 bids lost |
| A file's hold ends with its first part | The gateway | `bid-files`: 7 violations in 15 files |
| A bid is dated from its arrival at the owner | The ledger | `bids in time are heard`, 6 times, and the aims of a calm run |
| A house's home is ignored | The directory | A sale was found in Hong Kong |
| Closes wait for no gateway | The ledger | `bid-files`: 4 of 4. **The record of single bids showed nothing** in 25 s, so the third plant was made |
| A scan skips every fiftieth packed row | The ledger | `past_sales.py`: pages changed |
| The checker's 20 standard violations | A real record from across regions | All 20 |
| Two leads in an either/or group, a platform's name, a sealed bid that shows, a penny in a charge, a stale message, unaccepted conditions, a lost notice | Real records of those sales | All 7 |

## Five replicas on full cores

New York's two ledgers had restarted 10 s before London died, and were still catching up, with stalls of up to 1.2 s. No shard then had an owner for 15 s, while each of the three survivors used most of a core. Bids got `no_quorum` or `outcome_unknown`, and their time was given back.
My first guess was that elections stretch on a busy loop, but ticks are made up, and no disk was reported as slow. Hong Kong came to own every shard within two seconds, and the tokens that I compared had risen by only one.
So it probably won early, and its first entry waited for both of New York's nodes to catch up, as it must. **That was not shown.**

Before that, with New York dead, commits took over 0.5 s. Each late bid then [earns a gap](distance.md#ends-that-lost-packets-moved), so contested lots hardly closed for 30 s. With free cores the same fault left closes 2.1 s late at worst.
That limit is 0.5 s at any distance, so a quorum that is 280 ms away has little to spare.

## The check's own mistakes

- **The judge misread the server's clock.** It took the least of each stamp less its sending time. But a bid that an end overtakes is stamped with its date, which a long link makes early, so the shard seemed 125 ms slow and not 40.
  A bid from 25 ms after an end then counted as 100 ms early. Such bids are now left out of that estimate. No limit changed, the planted dating above was caught afterwards, and another separately run test found the check as strict.
- **Compilers starved the nodes.** A node lowers its compilers' priority, but Linux gives each session an equal share, and the drill began one for each node. They took 1.8 of the six cores. From `far-region-3-losses` on the runs kept one session, as the drill now does.
- Drills at a low priority beside a run made both worthless for times.

## Not covered

- Real links, TLS at gateways, a region lost at a storm's rate, and how soon a lost region's pages are steered elsewhere. The checker's clients know every address.
- Wrong clocks, old disks and power cuts across regions, and a search of the disks for data outside its home.
- `gavel notify`, sign-in by provider or link, and photographs.
- Lost cells and cold sales under more than a few bids a second, or with regions. S3.
- A close's lateness beside a flood, and a shard that changes cell, which is not built.
