# Ten evenings on 500 machines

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
