# Ten evenings

[The full size with broadcasters](#the-full-size) comes last. The first runs on 500 machines had none, and [trials](#with-broadcasters-on-111-machines) came between.

**Question.** Do ten evenings hold at full size, with 2% of the cluster's machines sick throughout, within 1.5 times one evening's bid-to-screen p99?
[A rehearsal on 260 machines](separate-machines.md#ten-cells-on-260-machines) had passed, but its gateways were nearly empty.

No more than 500 machines could be had. There were ten cells of three four-core ledgers and 25 two-core gateways, and the rest played 3,009,600 pages over TLS, 400 sales, and 20,000 bids on each of ten lots in 3 s.
Each gateway had one lane, [as is the default beside a tunnel](weak-gateways.md), and 19,000 places. Of the six sick machines, two gateways froze for 2 s in 3, two kept crashing, and a gateway and a ledger froze for 0.3 s in each second.
Pages kept off the sick gateways, and had 150 s to arrive. All runs together cost 950 core-hours.

## The runs

Each row is one new cluster's first storm, and a range covers its ten evenings.

| | Build | Crowds | Sick | Bid-to-screen p99, ms | Receipt p99, ms | Close lateness p99, ms | Errors | Pages cut off |
|---|---|---|---|---|---|---|---|---|
| 1 | At first | A million on one lot | No | 1,293 to 1,967 | 278 to 3,086 | 1,275 to 1,424 | 293 | 36,231 |
| 2 | At first | A million on one lot | Yes | **Four evenings never got in** | about 7,000 for the rest | | | |
| 3 | At first | Even | Yes | 1,320 to 4,080 | 334 to 1,806 | 1,418 to 1,547 | 412 | 51,588 |
| 4 | Changes A and B | A million on one lot | Yes | **Three never got in** | | | | |
| 5 | Changes A and B | Even | Yes | **1,118 to 1,851** | 403 to 1,615 | 1,053 to 1,433 | 0 | 97 |
| 6 | A, B and C | A million on one lot | Yes | **Four never got in** | | | | |
| 7 | A, B and C | One evening on 24 gateways | No | 1,155 | 143 | 256 | 0 | 0 |

An evening whose pages did not all get in left no complete record, and so was not checked. In those that were, no bid went unanswered, and there was one violation, in run 1: a page got a compact update for a lot of which it had no state.
By reading, that was the load tool's fault. Its page threw away the state that a scout was given, and then objected to the next update, which a real page ignores. It now keeps that state. The record that could confirm this was not kept.

**Verdict.** In run 5, eight evenings were within 1.5 times run 7, and two took 1.55 and 1.60 times as long. That is a narrow miss, from one run of each. With a million on one lot it is a plain miss.
Closes were five times later than in one cell. Most gateways had been lent to several cells, and a close waits for the slowest of them.

## Steering failed when the cluster was full

In runs 2 and 3, some cells had 16,000 to 19,000 pages on each gateway while others had 7,000.

| Change | Why | What followed |
|---|---|---|
| A. Judge a gateway's speed only by long sweeps | Before a storm it was measured by beats. Whole cells differed twofold, in step with their load, so I concluded that beats cost less the more there are, and that a full gateway looked fast | Run 5, with B: nine cells were level, and the fullest gateway had 14,700 for 18,700. A slow machine now gets an equal share in its first storm |
| B. Steer nobody beyond 85% of a gateway's places | Every gateway was past its measured capacity, so only shares counted, and a fast one's share was more than it could hold | Not timed apart from A |
| C. Once the cluster is a quarter full, a borrowing cell lists every gateway that has room | In run 4 the crowds queued at about one cell's gateways, which admit some 250 pages a second each, while three cells stood at 6,000 | In run 6, 66 of the million's 70 machines got their pages in, many of them late, where none had. Three other evenings did not |
| D. Leave lenders that are out of places out of the sums | A review found that they could hide a slow lender with room, so that the list named only full gateways | It has run only in a unit test |

I expected A and B to be enough, and then C. Both guesses were wrong.

## What is not explained

In run 6 one cell filled to its last place, far past 85%, while the others stood at 9,000 to 12,000. It had the sick ledger and a crashing gateway, and several of its gateways had almost no streams, as after losing their leases. These are leads only:

- Gateways without leases leave the list. Those that then return empty make their cell look light, so it may stop borrowing.
- A real page asks for a new list after it reconnects, and the load tool's page does not. Pages that were sent away therefore stayed in their cell.
- The cell's list may have been stale. The lists were not recorded, which is the first thing to change.

The first was later [reproduced on one machine, and fixed](bugs/empty-gateways-hid-a-full-cell.md).

## One lane or two

Run 7 was slower to the screen than [the two-lane runs](separate-machines.md#300000-pages) of 875 to 944 ms, and quicker for receipts. Its machines were slower too: the bare loop wrote 84,000 times a second, against 95,000.
So one run cannot say what the single lane costs. The one earlier run with one lane took 842 ms.

Three more runs, 0.4.0 and a killed gateway were planned on those machines. I chained commands whose layouts differed, so the machines that one left out most likely ran ahead and upset its barrier.
I then waited ten minutes without looking, and the budget had room for one run.

## With broadcasters, on 111 machines

**Question,** written before the machines were borrowed. Do ten cells, 30 gateways and one pool of 220 broadcasters hold together, when 50,000 pages a second come to one lot and 2% of each kind are sick?
One machine cannot say: 31 processes on four cores starved each other, and the owner's cost depends on a real network. The trial keeps every process of the full size and the rate of arrivals, and has a fifth of the pages.

The build had [batched reads](a-crowds-own-reads.md). Both trials used `bench/ten-evenings`, TLS and no archive, and cost 211 core-hours. One machine was dead from the start, and took four minutes and a quarter of that cost to find and leave out.
**No storm broke a promise, and no sick broadcaster had a page at any sample. Every aim for time was missed or not shown.**

### Every process, on shared machines: a collapse

Eight broadcasters or four gateways shared each eight-core machine. 400,000 of 580,000 pages came to one lot at 50,000 a second. The cluster of 280 nodes formed in 23 s.

A fifth of the pages never got in, receipts took tens of seconds, and 2,298 bids were unanswered after a minute. The median broadcasters' machine dropped 10,800 packets a second at its network device, with two cores idle.
**My wrong guess was that a machine's network grows with its cores.** It is a tunnel, and carried little more for eight broadcasters than it later did for one. A broadcaster with fewer pages only laps them more often, so a fifth of the pages is no less traffic.
The trial therefore says nothing of times. It did show these:

- The hot lot's owner was not the limit. With 220 lanes, its thread ran for 42 to 66% of the time through the rush and the storm, but pages came at only about 20,000 a second. So 50,000 has not been seen on real machines.
- With the bidders connected and no crowd, the directory's owner kept 0.56 of a core busy, and the other ledger nodes 0.2 to 0.6. `gavel status` took 5 s, beside a frozen node.
- Overload does not pass by itself. Pages whose packets were lost took their streams for silent and dialled again, ten times each, and their reads went to gateways. Some were still not current a minute later.

### A sixth of the size, with a machine for each node

Three cells had two gateways each, and one pool of 45 broadcasters, on four- and eight-core machines. 200,000 of 490,000 pages came to one lot in 12 s, which for each broadcaster is 1.6 times the rate of the full size.
One ledger node, one gateway and one broadcaster were sick. Each row is one storm, and gives the crowd's evening first.

| ms | Aim | Three storms of 20,000 bids | Then 200,000 on the first lot |
|---|---|---|---|
| All current, after the last was due | 10,000 | **28,700;** 930; 920 | **10,200;** 260; 230 |
| Bid-to-screen p50 | | 456; 214; 204 | 281; 185; 177 |
| Its p99 | 900, or 1.5 times [one evening](where-the-time-goes.md) | 4,850; 2,505; 1,081 | 2,116; 3,310; 789 |
| Receipt p99 | 200 | 1,054; 779; 786 | 11,575; **6,795; 6,869** |
| Closes in the healthy cell: p50, p99 | 200 | 50, 355 | 27, **2,208** |
| Closes in the two sick cells | | 139, 792 | 94, 2,317 |
| Errors, beside lost connections and overtaken copies | 0 | 233 `outcome_unknown` | 141 |

All three hot lots of the first storm were in the cell of the stuttering gateway. Its errors were not traced to machines. The second and third evenings of the overload were in cells with a crashing gateway and a stuttering ledger node.

| First storm, the crowd's lot, ms | Half of the broadcasters | 90% | The last |
|---|---|---|---|
| Tap to the owner's stamp, p99 | 126 | 147 | 147 |
| Stamp to receipt | 327 | 367 | 367 |
| Stamp to a broadcaster's first screen | 358 | 400 | 444 |
| From that to each screen | 4,325 | 5,218 | 6,328 |
| End to the first screen | 82 | 132 | 198 |

| % of their cores during the bids | Computing | System calls | Network | Disk | Stolen | Idle | The busiest thread runs |
|---|---|---|---|---|---|---|---|
| Broadcasters, the first 90% | 9 | 6 | 28 | 0 | 12 | 46 | 85 |
| Ledger nodes | 37 | 5 | 13 | 2 | 10 | 34 | 63 |
| Gateways | 17 | 3 | 15 | 0 | 9 | 55 | 55 |

A lap of 11,600 pages at the bare loop's 70,000 writes a second takes 170 ms, so the second and third evenings' medians are near the limit, and the tails are not.

| Why the last were last | Evidence | Done |
|---|---|---|
| **Screens: the readers' machines** | By the tool's worker, the crowd's p99 was 914 ms at the median and 8,221 at worst. Eight of 40 such machines resent over 2,000 packets a second, and six dropped some. These broadcasters had spare cores, and wrote more than two-core ones do | Nothing. The verdict now shows dropped packets |
| **The rush: the tool's workers** | Each took 520 pages a second, and a page costs it 1.6 ms on a quick core, two fifths of that in TLS. The wait for a list was 19 s of the 27 at p99, while no gateway passed 1.6 cores. At 240 a second all were current within a second | A worker takes 150 a second, and asks for lists on at most eight connections to a gateway, as a balancer would |
| **The crowd's receipts: its owner's host** | It took 1.5 of the four cores, and the compiler 0.7, in the cluster's first storm | Nothing |
| **The overload reached other cells through their gateways** | Its 2,000 bidders dialled 228,000 times for their copies. Their cell had borrowed every gateway, for 3,000 to 8,000 idle connections on each, and its crashing gateway was a guest in the healthy cell | Beside broadcasters, a cell borrows only when half of its places are taken |

None of those changes has run on real machines. A copy still goes on to the page's own gateway, of any cell, after the listed ones. So I expect that other cells will still notice such an overload.

### Hundreds of watermarks

An owner asked every lane that had a lease for an early watermark, before each end in the shard. So a small sale beside a crowd had 220 broadcasters asked every 28 ms, though none could hold its bid.
It now asks a broadcaster only if one of its sales is due, or a hammer waits. That is counted in `InvitationTest`, and was not timed. The crowd's own lot must still wait for the slowest of all its broadcasters.

With 240 lanes, closing a lot of their sale every 100 ms took the owner's thread from 25% to 34% of a core (`CLOSES=50` in `experiments/many-links`, one run each on a busy machine). I had expected the reviews to fill it, and left them alone.
No relay was built, since the owner had room with 220 lanes.

### What still grows

`gavel restart` takes gateways and broadcasters one at a time, so its time grows with the pool. `gavel status --cell` still asks every ledger node. A sale's spread over broadcasters was not narrowed.

## Before the full size

**Questions,** written before the machines were borrowed. Do the last trial's mends hold on two-core broadcasters? Which machines give the errors, and what do healthy cells' closes wait for?
Is sharing by a load test better than the rule before it? Why do pages dial six times when a third of the pool dies? All need a slowest of dozens of machines, and their real network.

Both trials had three cells, 36 two-core broadcasters and 490,000 pages, with the full size's times, rates for each machine, and one sick node of each kind. Each is one first storm, on different machines. Neither broke a promise.

| ms, the crowd's evening first | Two-core gateways | Four-core gateways, first pages dealt out, starved readers rested |
|---|---|---|
| All current, after the last was due | 14,190; 1,534; 17,242 | 826; 707; 747 |
| Bid-to-screen p99 | 1,296; 1,340; 1,469 | 899; 889; 852 |
| Receipt p99 | 3,443; 2,107; 2,656 | 383; 268; 275 |
| Closes in the healthy cell: p50, p99 | 157; 1,222 | 53; 330 |
| Errors at healthy machines | 1 lost connection, 3,326 overtaken copies | 0 |
| `outcome_unknown` | 0 | 718, all at the stuttering gateway, which had lost its leases |

The three changes were made together, so their gains are told apart only by `attempts.csv`, which was added for this.

- **Gateways collapsed.** A third of the tool's requests are repeats over HTTP, 2,200 a second for each storm. Two hot lots fell in one cell, so each of its gateways got about 1,500 a second, at which two of these cores are full.
  A late answer makes a browser open another connection, and the handshakes made all later: the mean was 0.9 to 1.9 s. Four cores answered as many in 46 to 68 ms.
- **One broadcaster had most of a lot's bidders,** and their copies swamped a cell that had only one storm. [A sale's first pages](steering-to-broadcasters.md#a-sales-first-pages) are now dealt out.
- **The late pages came at one reader's pace,** 200 to 300 a second. In the crowd, one of 16 such machines lost 2.4 of its four cores to its host. My first guess was the stuttering gateway, whose own times clear it. A ninth more readers are now started, and the most starved rest.
- **The earlier 233 errors** were probably of the kind in the last row, since that storm's lots were in a stuttering gateway's cell too. A gateway without a lease answers so by design.

### When a third of the pool dies

Six of 18 broadcasters were killed in 16 s of bids, with 53,500 of 165,000 pages. **My guess was the order of the queue:** a survivor shakes hands with the oldest dial, which is about to give up. So a second build took the newest first once 256 waited. Each is one run.

| | Current again, s: p50, p99, last | Dials a page |
|---|---|---|
| Oldest first | 7.6, 13.7, 34.0 | 5.1 |
| Newest first, with the older rule for shares | 6.9, 13.9, 28.6 | 4.9 |

It gained nothing, and was not kept. By the median, a survivor lets in about 310 pages a second while it sweeps, so its 4,460 need 14 s in any order, and 8 s would need 560 a second. The dials follow from that wait, since a page adds one every second or so, up to three.
The last pages probably backed off among dead addresses, which the dialler has since stopped doing. That has not been run again.

## The full size

This is `4e46dc1a`, with default settings, TLS and no archive: 3 million pages, 400 sales, and 20,000 bids on each of ten lots in the same 3 s. A million of the pages came to one lot in 20 s.
Ten cells each had three ledger nodes and three gateways of four cores, beside one pool of 220 two-core broadcasters. One ledger node, one gateway and five broadcasters flapped, stuttered or kept crashing, from before the pages came. Only Gavel kept pages off them.

**No more than 500 machines could be had,** of the 596 planned. I kept the pages and the servers, and gave each six-core reader up to 16,000 pages, with 14 of 206 resting:

    bench/ten-evenings plan --crowd-bidders 4 --crowd-pages-each 15200 --pages-each 16000 --spares 7
    clocks up 'storm --lead 52' gather up 'storm --lead 52 --sick 2' gather

The repeat had new processes on the same machines, and dealt the sicknesses differently. The checker passed all twenty evenings.

| | Must | The run | The repeat | Verdict |
|---|---|---|---|---|
| The million are all current, after the last was due | 10 s | 16.7 s | 26.2 s | **Missed.** All got in, which none of three runs managed before |
| The worst evening's bid-to-screen p99, which was the crowd's | 1.5 times one evening, or 1,000 ms | 4,375 ms | 10,363 ms | **Missed,** at 6.5 and 15.5 times |
| The other nine | The same | 1,312 to 2,140 | 1,465 to 2,564 | Missed too |
| Receipt p99, by evening | 200 ms | 314 to 613 | 321 to 1,035 | **Missed** |
| Close lateness p99 in healthy cells | 200 ms | 1,176, with a median of 111 | Not told apart. By evening, 893 to 7,295 | **Missed** |
| Violations, and unanswered bids | 0 | 0 | 0 | Met |
| Errors at machines that were not made sick | 0 | 0 | 65 `outcome_unknown`, and 514 overtaken attempts | Met, then **missed** |
| 200,000 bids on one lot | | | | **Not measured** |
| Bid-to-screen p50, by evening | | 316 to 388 | 391 to 560 | |
| Pages that lost their streams | | 53,165 | 79,441 | |
| Lots that were given time | | 0 | 43 | |

In the repeat, 23,058 of the crowd's pairs of a page and a price had not met when the tool stopped, and count as infinitely late. The first run had 340 million pairs, and none such.
"One evening" is 668 ms, the mean of [two storms](sharing-by-speed.md#against-the-rule-before-it) of 245,000 pages on 18 broadcasters, on other machines and a slightly earlier build.

### Why

These come from the first run, whose [phases are tabled](where-the-time-goes.md#the-third-table-ten-evenings). **Two in a hundred machines were made sick, and their hosts starved eleven in a hundred.** The sick broadcasters never had a page. The starved ones set the tails.

| Miss | Cause | Evidence |
|---|---|---|
| The last of the million | The load tool's machines | 48,000 to 50,000 a second came in, and 98.4% were in a second after the last was due. The wait for a list was 6.8 of the 7.4 s at p99, while no gateway used over one core of four. Four of 66 readers lost 2.9 to 3.6 of their six cores |
| The crowd's screens | The same | Nine in ten of the tool's workers had a p99 of 1,456 ms or less. Four readers had 5,500 to 11,800. They lost 1.9 to 3.7 cores in the storm, and had 33,700 of the 42,700 lost streams |
| Every evening's screens | Starved broadcasters, and bidders | The 180 that lost under 0.4 of a core had a median p99 of 690 ms, and the 24 that lost over 0.6 had 1,234. Six of the slowest twelve had 1,800 to 2,750 bids |
| Receipts | Broadcasters' queues | Gateways answered 76,000 attempts in 98 ms on average, and broadcasters 128,000 in 162. Nearly all that took over 300 ms were at broadcasters, and three of those had 44% |
| Closes | The slowest broadcaster of the sale | Owners named three that held a close, and each had lost a whole core. They named the sick gateway only in its own cell. Five hot lots that ended within 6 ms of each other all closed 1,080 to 1,095 ms late, so one machine probably held them all |
| 13,400 lost streams | One broadcaster | Its host took 0.8 to 1.4 cores through the rush. It was given 14,700 pages, probably since arrivals put off its drills, and fell silent 15 s before the bids |

**The repeat's errors** were at four broadcasters, but for one at a gateway in the crashing one's cell. Two of the four gave 45 of the 65, and 510 of the overtaken attempts. In the first run their hosts had taken over 0.8 of a core, and they had dropped packets.
The other two had been sound. The repeat's logs and counters were not fetched, so starving is the likely cause and is not shown.

### What would help

- **A sale is on too many broadcasters.** One of 222,000 pages was on 208 of 215, where 16 could carry it, after the whole pool had filled at once and 390,000 pages had been moved. So each starved machine delays every evening's closes, and a cell's health makes no difference: sick cells had 1,184 ms. [Dealing out first pages](steering-to-broadcasters.md#a-sales-first-pages) pulls the same way for middling sales.
- **A broadcaster is not measured during a rush,** which is when its share is set. The time that its handshakes take might serve.
- **Bids do not count in a share,** and a broadcaster's receipts wait in its own tunnel behind its sweep.
- Fewer pages on each: the median one was full, with 14% of its time idle, which is about what its quota leaves.

### What went wrong in running it

The machines cost 724 core-hours, of which 370 went on starting them and copying the build. The trials cost 138.
I had planned 240 s for a run, and they took about 320 and 300: the cluster formed in 65 and 45 s, and the crowd's evening was judged some 70 s after its bids.
That left nothing for the overload or for one evening on this build. The repeat ended with seconds to spare, so I kept only each evening's summary and its errors by server.
