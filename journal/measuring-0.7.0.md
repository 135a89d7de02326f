# Measuring 0.7.0 as finished

[The manual](../docs/performance.md) has the main figures and their commands. This entry has the runs that it leaves out, judges them against the aims, and lists what each change gained.

## Method

Everything ran on a 32-vCPU machine that ran nothing else, in four sittings. The release here is `4e46dc1a`, whose servers did not change before the last sitting. Rigs ran side by side on cores of their own, each in its own network namespace, and shared the disk and the memory's bandwidth.
The release's load tool drove every version. In the first sitting it was `60963252`'s, and in the second `39efbd20`'s.

| Sitting | Build | What | The host kept the processors waiting |
|---|---|---|---|
| 1 | `60963252` | Features beside 0.6.0, and far closes against their parent | 96 s in 614 |
| 2 | `39efbd20` | Age, and three more changes against their parents | 14 s in 842 |
| 3 | The release | Storms, arrivals, bids and failovers, in three rounds | 46 s in 1,183, of which 26 in the first round's storms |
| 4 | `878d1f2c` | Features, a restart, floods, overload, mass closes, and one more change | 489 s in 1,044, of which 344 in the large features |

## What the manual leaves out

| ms | Screen p50 | Receipt p50 | Cores that the pages' servers and any gateway used |
|---|---|---|---|
| Whole cores: broadcasters | 68, 70, 70 | 5.9, 6.0, 5.9 | 3.9, 3.8, 4.0 |
| Gateways | 70, 61, 71 | 5.1, 4.8, 4.7 | 3.7, 3.6, 3.5 |
| 0.6.0 | 72, 65, 66 | 5.6, 5.2, 5.2 | 3.6, 3.5, 3.6 |
| Throttled: a broadcaster | 151, 146, 148 | 22, 18, 18 | |
| With guests | 150, 159, 160 | 22, 17, 18 | |
| Bun, whose bids go to a gateway on other cores | 152, 153, 155 | 7, 7, 7 | |
| 0.6.0 | 167, 162, 163 | 18, 18, 16 | |
| 300,000 silent watchers | | 480, 40, 47 | |
| The baseline | | 903, 716, 994 | |

- The bare loop ran just before each throttled storm, on its cores. Its twelve p99s were 199 to 219 ms. Bun ran only at its default rate. In a trial on a quieter machine it took 247 ms, guests 260 and the loop 194.
- **The baseline's first run had one violation,** whose kind was not kept. No run of 0.6.0 or the release had any, or left a bid unanswered.
- In two of three crowds at a gateway, of either version, one or two bids lost their connection and were sent again. None did at a broadcaster.
- Half the newcomers were current after 1.6, 1.2 and 1.5 s at a broadcaster, 5.4, 5.4 and 4.9 at a gateway, and 5.3, 5.3 and 4.6 in 0.6.0.

| `bench/bids`, µs a bid | The release | 0.6.0 | Valkey |
|---|---|---|---|
| Replicas, second storm | **494, 494, 484** | 437, 452, 435 | 152, 147, 148 |
| Pipelined | **45.1, 43.6, 44.7** | 41.6, 39.9, 44.3 | 53, 51, 49 |
| Warm and pipelined | 57, 41, 56 | 40, 35, 57 | 52, 50, 49 |
| Gateway, first storm | **157, 152, 155** | 141, 151, 149 | |
| Warm storm | 86, 89, 84 | 87, 78, 81 | |
| Warm and pipelined | 11.0, 10.9, 10.4 | 11.4, 10.0, 10.2 | |
| A warm storm's receipt p99, ms | 9, 10, 8 | 13, 6, 8 | 42, 8, 5 |

Bold rows were worse in every round. The release's run of 43,200 bids a second missed the next rate with a p99 of 110 ms.

| Another house's receipt p99 at the flooded gateway, ms | The release | 0.6.0 |
|---|---|---|
| Beside bids | 140, 101, 121 | 504, 92, 535 |
| Beside registrations | 177, 263, 523 | 202, 253, 1,002 |
| Beside one bidder's connections | 104, 98, 189 | 9,360, 9,706, 10,506 |

- The release gave that house no error and moved no end. 0.6.0 gave it errors in five floods of nine, and moved ends in two.
- **Overload's share depends on the capacity that the run happened to find.** That was 68,000, 31,000 and 29,000 bids a second at the release's gateway, which then decided 34,000, 65,000 and 48,000. 0.6.0 had 65,000, 48,000 and 43,000, and decided 36,000, 53,000 and 55,000.
  The ledgers decided 30,000 and 32,000, against 37,000 and 28,000. Their first round ran out of time in both versions. No error took over 1.5 s, and there was no election.
- The restart was to be run three times, but only one fitted. Its overdue lots had closed after 13.3 s, against 11.9. Neither version gave an error, apart from lost connections.

## What is worse than in 0.6.0

None of these was profiled, unless it names a cause.

- **Prices on whole cores** are 6 to 17 ms later at p99 on broadcasters, and 3 to 24 on gateways, in every round. A throttled broadcaster's receipts are about 10 ms later, which is [the price of its longer bursts](broadcasters-first-storm.md#what-gained-on-separate-machines).
- **A replica spends about a tenth more on a bid** in a new cluster's second storm. Once warm the ranges overlap. Capacity was equal in two rounds, and three steps lower in one.
- **Failovers.** A frozen owner's gap was 13 to 142 ms longer in every round, and a killed one's longer in two. A restart's first receipt came 1.8 s later, in one run.
- **Mass closes** were settled 0.3 to 0.7 s later in every round, and 45,000 lots took 3.3 s to close where they took 2.2.
- **Lists and exports of results** take about half as long again, or more, probably since each row now names its buyer. A file of 2,000 commission bids takes twice as long.

## Changes that had not been timed against their parents

    GAVEL_CORES=4 BROADCASTERS=3 GATEWAYS=1 PIN=gateways QUOTAS='0.3 0.6 0.9' bench/storm hot-lot --watchers 24000 --bids 1000 --not-before TIME

That is the first row's rig, alternated on 14 cores with the bids 85 s after the start, beside the runs on age. The others ran `hot-lot --sales 40` on broadcasters, side by side: two with 25,000 pages on 16 cores for far closes, and one with 12,500 on eight for reads.

| p99, ms | Screen, before | After | Receipts, before | After | Closes, before | After |
|---|---|---|---|---|---|---|
| [Sharing by speed](sharing-by-speed.md), `2f975d6f` | 435, 629, 389 | 348, 423, 437 | 128, 175, 148 | 162, 170, 175 | 11, 36, 11 | 10, 10, 20 |
| [Far closes](real-links.md), `2fcaeb94`, with no distance | 289, 512, 272 | 257, 311, 214 | 47, 40, 38 | 100, 50, 35 | 107, 37, 49 | 99, 29, 40 |
| [Batched reads](a-crowds-own-reads.md), `3859bda5` | 472, 443, 661 | 484, 581, 438 | 112, 151, 242 | 86, 111, 210 | 128, 124, 267 | 151, 176, 220 |
| Counting a batch in the watermark, `5ca9d268` | 427, 640, 321 | **531, 694, 694** | 154, 191, 120 | 92, 154, 102 | 108, 132, 108 | **112, 212, 137** |
| [Dealing first pages](steering-to-broadcasters.md#a-sales-first-pages), `8d9b5701` | 230, 211, 235 | 212, 210, 197 | 73, 87, 94 | 75, 92, 88 | 12, 8, 9 | 13, 13, 11 |

- **Sharing by speed shows no gain that three runs can tell from noise,** and no loss. Steady quotas are the case that the older rule already handled.
- **Dealing first pages costs nothing clear,** in `BROADCASTERS=6 GATEWAYS=2 bench/storm hot-lot --watchers 12000 --rush 10 --calm 5` on 16 cores.
- **Far closes cost a near cluster nothing.** Its closes were 8 or 9 ms sooner in each pair.
- **The two rigs for reads were too small.** Four of them filled the machine, and one build's p99 varied twofold. Batches gave quicker receipts in each round.
  The watermark's count should make closes sooner, and **they were later in all three rounds,** as were prices. It changes no code of the sweep, so noise is likely, but its gain is shown only by its unit test.

## What each change gained, and what it cost

Figures are from each change's own entry, or from above.

| Change | Gain by itself | Cost elsewhere |
|---|---|---|
| [Broadcasters](broadcaster.md), as a whole | A crowd is in after 2.3 to 3.0 s, against 10 to 12 at a gateway. Throttled prices are 13% sooner than 0.6.0's | Another role. Nothing is gained on whole cores |
| No optimising compiler there | A first storm of 265 to 288 ms, against 1,016 to 1,202 | Not timed on whole cores |
| [A prepared cache](broadcasters-first-storm.md) | 301 to 377 ms, against 342 to 367 | 60 MB of disk, and a later start |
| Sealing in batches | 1 to 4% more packets | None seen |
| Longer bursts | 8% more writes on real machines, in one storm | 10 ms on receipts |
| Writing in order of address | The bare loop's p99 fell from about 250 to 210 ms on real machines. Never timed alone in the product there | None in the rig |
| [Bidding at the broadcaster](bidding-at-a-broadcaster.md) | First bids' receipts in 126 to 183 ms, against 2,751 to 4,710 by a second stream to four gateways | A frozen one holds its sales' closes |
| [Watches as slots](plain-watches.md) | 301 MB, against 473 | Perhaps a slower sweep |
| One confirmation a join | One read at the owner, against 49 | No gain in p99 |
| [One round trip a close](one-round-trip-a-close.md) | A worst close of 50 ms, against 111, in the simulator only | None seen |
| [Finding a page once a lap](many-warm-lots.md) | The hot lot's close 5 to 11 ms sooner | Warm lots were worse in the rig, and better in one real storm |
| [One message for moved clocks](moved-clocks.md) | Pages are current 1.3 s after a broadcaster dies, against 8.5 with whole states | A tenth or two more than the slow round that it replaced |
| [Steering](steering-to-broadcasters.md) | 10 to 23% of p99 under uneven quotas | Drills take 1% of a broadcaster |
| [Sharing by speed](sharing-by-speed.md) | None shown | Drills take up to 4%, and more pages move |
| Dealing first pages | The busiest broadcaster's receipts took 66 ms, against 497, in one real storm each | A middling sale has more broadcasters |
| [Cheap and batched own reads](a-crowds-own-reads.md) | 7 µs of the owner for a read, against 26 | A read can wait 100 ms |
| [Common reads](common-reads.md) | 20,000 reads a second, against 2,000 | One client's repeated read takes 20 ms |
| [Backlogs by house](backlogs-by-house.md) | Another house's median close took 200 ms beside a flood of bids, against 800 | Programs that declare nothing still hold closes |
| [Errands](errands.md) | Its latest close beside registrations took 0.7 to 1.1 s, against 2.9 to 4.4 | Its receipts there took 280 to 420 ms, against 180 to 360 |
| [Gaps indexed by sale](many-sales.md) | A bid among 100,000 sales reads 16 records, against 200,008 | A write for each gap |
| [Packs](past-sales.md) | An emptied ledger votes in 4.7 s with 10 million lots. 0.6.0 took 24 s with 2 million | A change to a past sale first revives it |
| [The cold store](cold-store.md) | 29 MB of state, against 1,617 | A first read takes 0.4 s and a first change 0.6 |
| [Far closes](real-links.md) | About 150 ms of a far storm's close | None nearby |
| The sealed book, conditions, charges, the rostrum's aids and sign-in | Features. **None was timed alone on a bid's path** | With other changes, [2 to 16% of a bid's CPU](cost-of-0.7.0.md) |

## Age

The manual has the table. Three clusters and a storm ran at once, on one disk. The cold run was stopped while it deleted its folder, after its last figure.

| Past sales of 100 lots | None | 3,000 | 30,000 | 100,000 | 100,000, cold |
|---|---|---|---|---|---|
| A ledger's CPU, 10 to 20 s after a restart, % of a core | 24 | 10 | 11 | 14 | 18 |
| Receipt p99 in a storm of 3,000 bids and 3,000 pages, ms | 27 | 25 | 36 | 18 | 20 |
| The first adjustment in a past sale, s | | 0.10 | 0.13 | 0.10 | 0.63 |
| The restore command, s | 9 | 10 | 11 | 16 | 14 |
| Until every replica has the past after it, s | 18 | 31 | 53 | 112 | 119 |

The first row is mostly the compiler's, and is no measure of an idle cluster.

## Features

[Timing every feature](timing-features.md#the-features-of-070) has the regression that the first sitting found, and its mend.

These are milliseconds, on eight cores, or ten for the second small run. Where a cell has two runs, the first is from before the mend, and the second of the release. 0.6.0 ran beside each large run and the first small one.
The large runs were split over three clusters. The last column is another sale's slowest bid in any of the four, if that took 60 ms or more.

| | 700 lots | 0.6.0 | 50,000 lots | 0.6.0 | Another sale |
|---|---|---|---|---|---|
| Create the other sales | 495; 524 | 394 | 7,880; 5,806 | 5,772; 5,926 |  |
| Import the bidders | 901; 813 | 820 | 4,150; 4,597 | 4,435; 4,229 | 364 |
| Approve a tenth of them as one list | 72; 30 | 35 | 128; 142 | 116; 175 | 63 |
| Issue each a token | 358; 322 | 244 | 4,559; 5,181 | 4,973; 4,988 | 66 |
| Import the catalogue as CSV | 1,105; 837 | 1,097 | 7,951; 8,668 | 8,338; 7,769 | 381 |
| Place every bid over HTTP, 64 at a time | 1,995; 1,730 | 2,196 | 42,510; 56,130 | 40,916; 56,168 | 87 |
| Close nine lots in ten, all due together | 99; 125 | 173 | 3,249; 3,280 | 2,303; 2,126 | 138 |
| Settle the rest of them | 1,148; 788 | 1,121 | 5,967; 7,165 | 6,630; 8,279 |  |
| Pause | 20; 23 | 18 | 21; 30 | 14; 24 |  |
| Resume | 26; 26 | 28 | 14; 14 | 12; 29 |  |
| Lower a reserve | 16; 20 | 12 | 23; 12 | 10; 21 |  |
| Adjust a sold lot | 36; 48 | 40 | 36; 30 | 29; 35 |  |
| Change the terms | 43; 32 | 30 | 36; 31 | 24; 28 |  |
| Check a live catalogue as xlsx | 372; 355 | 406 | 4,721; 4,312 | 4,525; 4,316 | 94 |
| Import a live catalogue as xlsx | 221; 211 | 169 | 7,570; 6,645 | 7,909; 6,565 | 98 |
| Stream: watch one lot in 25 | 44; 57 | 58 | 158; 145 | 176; 160 |  |
| Stream: leave a maximum on each | 18; 17 | 21 | 4,558; 4,877 | 4,267; 4,598 |  |
| Rostrum: open, hammer and confirm | 56; 42 | 45 | 65; 56 | 28; 30 |  |
| Withdraw a lot | 13; 19 | 9 | 9; 9 | 11; 6 |  |
| Void and re-offer a lot | 30; 27 | 32 | 22; 29 | 25; 20 |  |
| Summary | 3; 4 | 3 | 4; 4 | 4; 6 |  |
| List every lot | 129; 124 | 124 | 1,658; 1,782 | 1,491; 1,258 |  |
| List the open lots | 85; 56 | 52 | 621; 508 | 459; 416 | 75 |
| The sale's first search | 8; 8 | 5 | 11; 12 | 5; 6 |  |
| Search for the last lot | 5; 5 | 4 | 3; 3 | 3; 4 |  |
| List every result | 107; 109 | 70 | 1,932; 2,012 | 1,257; 1,239 |  |
| Export the results | 104; 100 | 97 | 1,921; 1,737 | 970; 1,174 |  |
| List every bidder | 24; 23 | 31 | 368; 443 | 397; 505 |  |
| Search for the last bidder | 7; 7 | 9 | 440; 533 | 467; 468 |  |
| List every invoice | 82; 99 | 92 | 2,202; 2,087 | 1,658; 2,177 |  |
| The dealer's invoice | 7; 6 | 7 | 77; 67 | 61; 72 |  |
| The dealer's bids | 16; 14 | 29 | 150; 160 | 168; 152 |  |
| The busiest lot's audit trail | 16; 25 | 19 | 130; 108 | 89; 100 |  |
| The sale's history | 16; 17 | 19 | 249; 251 | 217; 257 |  |
| The cluster's state | 35; 56 | 35 | 29; 45 | 28; 37 |  |
| Preview a draft's catalogue | 137; 117 | 138 | 3,246; 3,378 | 3,140; 3,221 |  |
| Import it | 123; 116 | 161 | 6,332; 6,405 | 6,391; 6,239 | 168 |
| Preview a change to every lot | 290; 349 | 275 | 10,769; 9,754 | 9,348; 8,831 | 249 |
| Import that change | 239; 209 | 215 | 12,078; 12,883 | 12,968; 11,523 | 184 |
| Import it again | 123; 161 | 134 | 7,355; 7,549 | 6,547; 6,898 | 192 |
| Renumber a lot | 11; 12 | 12 | 23; 17 | 19; 23 |  |
| Delete a lot | 12; 8 | 11 | 9; 12 | 14; 12 |  |
| Publish the draft | 11; 10 | 17 | 21; 16 | 13; 18 |  |
| Enter a commission bid | 21; 21 | 19 | 18; 17 | 22; 18 |  |
| Lower its maximum | 16; 14 | 18 | 15; 16 | 22; 15 |  |
| Check a file of them, for one lot in 25 | 35; 36 | 34 | 519; 646 | 231; 297 | 185 |
| Import a file of them, for one lot in 25 | 16; 33 | 39 | 671; 509 | 249; 242 | 139 |
| Read the whole book | 36; 26 | 45 | 537; 600 | 557; 683 |  |
| Add a lot to a watch list | 6; 4 | 4 | 3; 4 | 2; 3 |  |
| Read that list, of one lot in 100 | 11; 10 | 12 | 35; 30 | 29; 30 |  |
| A bid that extends 100 linked lots | 5; 16 | 6 | 5; 15 | 5; 18 |  |
| List every sale | 25; 30 | 31 | 85; 112 | 105; 95 |  |
| The newest unfinished sales | 7; 7 | 11 | 11; 10 | 8; 8 |  |
| List the public sales | 15; 7 | 6 | 26; 27 | 16; 16 |  |
| The sale's whole feed | 200; 193 | 189 | 4,369; 4,267 | 3,775; 4,255 |  |
| The house's whole feed | 292; 286 | 304 | 7,927; 7,370 | 6,781; 7,532 |  |
| The feeds of ten quiet sales | 64; 59 | 45 | 38; 38 | 27; 46 |  |
| Approve a tenth of the bidders for the house, 64 at a time | 231; 215 | 145 | 5,470; 4,498 | 5,762; 5,821 |  |
| List them | 17; 13 | 15 | 31; 32 | 46; 41 |  |
| Bar a bidder | 214; 212 | 155 | 191; 208 | 208; 171 |  |
| Erase a bidder | 169; 196 | 147 | 244; 237 | 245; 199 | 88 |
| The house's history | 12; 5 | 7 | 31; 64 | 31; 27 |  |
| Revoke a bidder's tokens, until one is refused | 306; 303 | 304 | 260; 177 | 258; 302 |  |
| Bidder's page | 488; 534 | 508 | 5,386; 1,264 | 1,285; 1,239 |  |
| Bidder's page: search for the last lot | 371; 248 | 273 | 3,969; 312 | 258; 263 |  |
| Bidder's page: the dealer's bids and invoice | 192; 257 | 204 | 1,516; 1,669 | 1,369; 2,247 |  |
| Bidder's page of a sale to come | 420; 346 | 339 | 322; 282 | 341; 307 |  |
| Bidder's page: the watch list | 81; 152 | 131 | 183; 233 | 158; 166 |  |
| Room display | 198; 227 | 247 | 183; 208 | 205; 184 |  |
| Clerk's console | 381; 363 | 379 | 418; 407 | 382; 397 |  |
| Staff page: sales | 275; 278 | 267 | 370; 340 | 325; 305 |  |
| Staff page: lots | 187; 247 | 244 | 164; 255 | 171; 192 |  |
| Staff page: search for the last lot | 77; 79 | 73 | 38; 73 | 58; 46 |  |
| Staff page: bidders | 161; 228 | 149 | 147; 190 | 122; 141 |  |
| Staff page: results | 184; 245 | 209 | 160; 245 | 158; 126 |  |
| Staff page: invoices | 282; 324 | 287 | 543; 622 | 549; 702 |  |
| Staff page: the dealer's invoice | 96; 86 | 72 | 959; 1,071 | 1,299; 1,304 |  |
| Staff page: the busiest lot | 100; 61 | 72 | 754; 954 | 732; 738 |  |
| Staff page: the book | 68; 69 | 69 | 229; 265 | 190; 194 |  |
| A lot's newest bids | 14; 11 | 16 | 12; 11 | 17; 8 |  |
| Strike one, of a bid for every five lots | 26; 29 | 38 | 359; 380 | 327; 313 |  |
| Cancel a lot's sale | 12; 6 | 7 | 8; 6 | 5; 4 |  |
| Offer it again with its bids | 7; 9 | 9 | 7; 7 | 12; 5 |  |
| Sell a passed lot | 5; 8 | 5 | 12; 5 | 8; 4 |  |
| End the live sale, and so pass the rest of it | 35; 55 | 39 | 2,083; 2,273 | 2,378; 2,329 | 124 |
| Import a running order of up to 2,000 lots | 44; 49 |  | 43; 60 |  |  |
| Replace it | 21; 17 |  | 14; 15 |  |  |
| Read it | 12; 14 |  | 8; 8 |  |  |
| Import 500 calls | 83; 60 |  | 54; 47 |  |  |
| Book one | 14; 7 |  | 8; 8 |  |  |
| List them | 115; 98 |  | 434; 433 |  |  |
| Open the auctioneer's screen, with its next lots | 493; 338 |  | 2,617; 2,075 |  |  |
| A telephone bid, until both screens name its channel | 83; 346 |  | 365; 335 |  |  |
| Set a step | 6; 6 |  | 9; 6 |  |  |
| A message, until the room shows it | 28; 49 |  | 39; 27 |  |  |
| Import 2,000 sealed bids | 566; 536 |  | 597; 477 |  | 74 |
| Enter 8,000 more on that lot, 64 at a time | 2,696; 2,599 |  | 2,128; 2,250 |  |  |
| List them | 337; 290 |  | 228; 282 |  |  |
| Cancel the highest | 14; 12 |  | 14; 13 |  |  |
| Open the lot | 245; 241 |  | 208; 248 |  |  |
| Hammer and confirm it, with a royalty | 16; 37 |  | 15; 22 |  |  |
| Its buyer's statement | 27; 5 |  | 19; 17 |  |  |
| Make a platform's key | 8; 13 |  | 32; 3 |  |  |
| Relay one bid | 7; 7 |  | 10; 5 |  |  |
| Relay one on each other lot, up to 10,000, 64 at a time | 220; 238 |  | 2,677; 2,611 |  |  |
| Import its results for all those lots | 275; 332 |  | 2,019; 1,833 |  | 80 |
| Import them again | 76; 79 |  | 332; 372 |  |  |
| Import 2,000 either/or bids | 584; 884 |  | 472; 605 |  | 172 |
| Outbid the first of 1,000 such clients, until the last has moved on | 73; 84 |  | 51; 74 |  |  |
| Import lots with attributes | 154; 192 |  | 5,267; 7,418 |  | 113 |
| List the attributes, building the index | 77; 73 |  | 810; 1,107 |  |  |
| List them again | 5; 5 |  | 12; 12 |  |  |
| A searched, filtered and sorted page of 100, median | 7; 6 |  | 8; 9 |  |  |
| The slowest of 100 such pages | 16; 14 |  | 29; 41 |  |  |
| Bid on up to 10,000 lots with 12 charges each, 64 at a time | 313; 171 |  | 2,240; 2,405 |  |  |
| Close and settle them | 484; 341 |  | 3,088; 3,107 |  | 85 |
| The invoice for a tenth of them | 31; 10 |  | 132; 137 |  |  |
| Export their results | 226; 126 |  | 1,013; 1,173 |  |  |
| Delete a draft | 18; 23 |  | 27; 21 |  |  |
| The next 2 s, while its records go | 2,002; 2,002 |  | 2,002; 2,002 |  | 202 |
| Set the house's periods | 175; 199 |  | 304; 228 |  |  |
| Java client: start, read the terms and bid | 799; 796 |  | 703; 831 |  |  |
| Java client: follow one lot in 25 | 89; 92 |  | 597; 665 |  |  |
| Java client: a bid, until the stream shows it | 7; 7 |  | 6; 5 |  |  |
| Java client: one on each of those lots, 64 at a time | 67; 70 |  | 724; 677 |  |  |
| Bidder's page: follow a link to the last lot | 542; 373 |  | 404; 538 |  |  |
| Ask for a sign-in link | 247; 239 |  | 217; 227 |  | 61 |
| From that link, sign in and register | 517; 523 |  | 445; 482 |  |  |
| Press the bid button, until the page says who leads | 304; 98 |  | 99; 109 |  |  |
| `gavel photos`, 40 of 12 megapixels | 11,357; 10,835 |  |  |  |  |
| The same again | 1,157; 1,084 |  |  |  |  |
| Save conditions of 92,000 characters | 24 |  | 27 |  |  |
| 1,000 bidders read and accept them | 1,056 |  | 1,099 |  |  |
| A new notifier's first notice | 4,756 |  | 6,461 |  |  |
| Outbid 1,000 bidders a second for 20 s | 21,021 |  | 21,028 |  |  |
| From one such bid to its notice, p50 | 1,045 |  | 1,051 |  |  |
| The same, p99 | 1,072 |  | 1,101 |  |  |
| `gavel token` | 674; 485 | 556 | 510; 559 | 507; 567 |  |
| `gavel status` | 1,193; 1,027 | 1,150 | 1,162; 1,307 | 1,203; 1,360 |  |
| `gavel import` | 518; 413 | 516 | 6,570; 6,082 | 6,354; 6,214 | 79 |
| `gavel import --bidders` | 540; 605 | 634 | 2,923; 3,138 | 2,468; 2,414 | 98 |
| `gavel backup` | 1,456; 2,122 | 1,336 | 4,698; 4,572 | 4,471; 4,897 |  |
| `gavel down` | 5,507; 5,511 | 5,485 | 5,397; 5,394 | 5,427; 5,392 |  |
| `gavel up --detach` | 8,222; 8,246 | 7,668 | 6,567; 6,379 | 6,132; 5,469 |  |
| `gavel restore` | 3,138; 4,410 | 2,583 | 12,023; 17,158 | 12,392; 13,590 |  |
| `gavel up --detach` after that | 7,688; 6,465 | 6,956 | 6,336; 8,583 | 6,859; 8,079 |  |

`bench/catalogue` and `bench/search` ran once, in the first sitting. A new cluster imported 70,000 lots by command in 17.7 s and over HTTP in 10.8, where 0.6.0 took 16.3 and 11.8. The first search among 40,000 took 675 ms, against 524.

## Not measured

- The storm of 300,000 pages on separate machines, on the release itself. On one machine it ran only on gateways, and not beside 0.6.0.
- A broadcaster's memory, a machine's death, and regions, on the release.
- Overload over HTTP, floods with TLS, and the ladders for 40 sales, for HTTP and with 10 million bids stored.
- More than 100,000 past sales, an aged cluster's settled idle CPU, and two hours of mixed load.
- A thousand photographs, and signing in at a provider. Forty photographs took 11 s on ten cores.
- Three runs of the features, the restart or any size of age. The large features' second run also had a contended host.
