# Striking a bid

**Problem.** Ada has left a maximum of 300, and the clerk types 1,100 for 110. The only cure was to void the lot and offer it again with no bids.
Played over HTTP against 0.4.0, that sold the lot to someone else for 110. A price may not fall, so the cure cannot be made on the same lot.

**Design.** One command voids the lot and replays its other bids on a new one, through the step that accepts an ordinary bid. Each lot still only rises and closes once,
and old receipts keep their bytes. The new lot's history is complete, so a second strike reads only that.

## Finding the bids

A hot lot's history is mostly refusals, and an ordinary bid was not to cost more.

| Option | Verdict |
|---|---|
| Scan the history | It takes time in proportion to the refusals |
| List the bids in the lot's record | That record is written with every entry, so each bid would cost more than the last |
| An index of accepted bids | One more write for each entry that accepts a bid |
| Each accepted bid names the one before it (chosen) | No read and no write. The event and the lot each gain a number of three to five bytes |

The first three were not built. `Moves` is the only code that follows the links. It loads only the chunks of history that hold a bid, an ask or a cut, and decodes no
refusal but the first event of such a chunk. Events from before format 4 have no links, so each of them is read.

One strike on a lot with 20,000 bids from 2,000 bidders took this much of a thread's CPU time. These are five runs in one JVM, on a store in memory and a busy machine, so they are hints.

| Accepted, spread evenly | Milliseconds |
|---|---|
| 1 | 25.8 (cold), 2.8, 2.2, 2.8, 1.9 |
| 200 | 23.9, 7.1, 8.1, 7.1, 6.8 |
| 2,000 | 17.1, 22.6, 21.6, 22.4, 20.9 |
| 20,000 | 134, 102, 80, 68, 67 |

With a whole cluster and its load on three shared cores, `gavel load hot-lot --fault slip --bids 3000 --watchers 50` carried 2,000 bids in 83, 118 and 80 ms, as staff saw it.
A separately run test struck a lot with 20,000 accepted bids on real processes. A bid on another lot waited up to 170 ms if they came from 200 bidders, and 345 ms if from 20,000.
So one entry's time grew with the accepted bids, and a lot with 25,000 was refused.

## A replay in steps

At 3 to 5 µs a bid, no tuning gives a bound. The work has to be spread over entries, or not done.

| Option | Verdict |
|---|---|
| Replay only the bids after the struck one, and link to the old history for the rest | Every bid must be checked again against approvals and limits, and the struck one may be the first |
| Replay only the bids that can still matter | A limit or a bar can make any of them matter, and each bidder's own list must name the new lot |
| Build the new lot in hiding while the old one takes bids | A later cut bounds an earlier maximum, so the replay could never be sure of what it had placed |
| **Void the lot at once, replay on the sale's timer, and show nothing until the end** | Chosen. The timer is how an import already outlasts its owner |

`Replay` reads the old lot backwards, 2,000 moves to an entry, into rows of 500. It then places one row an entry, oldest first. A lot with fewer than 500 takes one entry and no rows, through the same code.
The step's size is in the command. So an entry that was logged without one replays as it was answered, refusal included, and the simulator's strikes take steps of one to four bids.

The difficulty is that the lot is neither old nor new in between.

| Who could tell | What happens |
|---|---|
| Watchers, who would see the price climb again and be told of every lead | They keep the views from before, which are in the strike's record |
| Bids on either lot, and staff's commands | Nothing is recorded. The owner keeps them, and logs them again after the last step with their first time of arrival. The strike itself gets its answer that way |
| A bidder with a limit, who leads for a moment part-way through, or not yet | Their bids on the sale's other lots wait too. Other bidders' go on |
| The sale's closes | The new lot's waits, so that it cannot close with half of its bids. [Most others go on](bugs/strike-held-up-closes.md) |
| A house's changes, its feeds, and the void's settlement | [They wait too](bugs/long-strike-is-not-one-step.md) |
| A recovery's booking | The rest is replayed in that one entry, while the shard is held anyway |

Three strikes in turn on a lot with 30,000 accepted bids took 1,019, 707 and 637 ms as staff saw them. About 35 bids on another lot of the same sale were answered during each, the slowest in 134, 45 and 55 ms.
That was three ledgers, a gateway and the client on three cores of a busy machine, with the quick compiler, so the times are only hints. The strike as a whole is slower than it was, by about 75 commits.

**What is left.** A strike that outlasts the gateway's patience is answered 503 `outcome_unknown`, and a retry gets the result.
`LongStrikeTest` has the bound and the waits, and `StrikeTest` runs every rule in steps of one bid too.

`testing/house-drills/strikes` was written apart from this, and found no fault on real processes. While a strike of 15,000 bids is unanswered, it kills or freezes the owner, or loses every disk.
Meanwhile a second clerk strikes, the first retries, the leader raises and bids over her limit on another lot, and the new lot's end passes. It also restores a backup that was made during a run of strikes.

## What a replay keeps

| Question | Choice, and why |
|---|---|
| Is a bid held to the ask and the ladder again? | No. A bid of 1,150 on the clerk's ask would be lost with that ask. It stands, and is outbid if it is too small |
| When does a cut or a lowering apply? | From the start. In its place in the order, a mistyped 20,000 would first jump to a reserve that was lowered later |
| An exact bid after the struck one | It becomes a maximum, or its bidder would pay 1,200 because of the slip. [A hand in the room does not](bugs/struck-bid-makes-a-hand-a-maximum.md) |
| A leader's bid over their own, once the rival's bid between them is dropped | It too becomes a maximum |
| An override | It still wins its tie |
| An ask over the struck price | It is left out, for the same reason |
| Bids that were refused as too low | They stay refused. Their bidders were told so, and may have spent the money elsewhere |
| Editions | They are not checked again. The bid was accepted for these goods, and keeps the charges that it had |
| An end that has passed but is not final | The strike waits, as a void does. Time that is given back later goes to the new lot |

## A passed lot and the books

A void in the books warns a recovery that the goods went on under another id. A pass does not. Two histories could share one pass, re-offer the lot under different ids,
and charge two buyers with no dispute. So a closed lot's re-offer always has the id `ID-R`, and the two meet in the books. Its settlement also waits for the pass.

A resend [keeps that order](bugs/resend-put-a-lost-reoffer-first.md) even if a recovery has lost the link between the two lots.

## Wrong guesses

A separately run test found these within minutes of the first version. `StrikeTest` has each.

| The guess | What happened | Now |
|---|---|---|
| A fixed id is enough to keep goods from being sold twice | A restore withdrew a re-offer because the books had sold the first lot. The clerk offered the withdrawn lot again, and **two buyers were charged** | A recovery marks what it withdraws |
| A maximum that is over its limit can be dropped whole | A leader at 120, whose limit had gone from 300 to 280, lost the lot when another bid's paddle was corrected | It is cut to what fits |
| An ask from before the slip is sound | The slip was in the ask, and the next bidder still paid 1,100 | A struck bid uses its ask up, and an ask can be struck |
| A re-offer is always open | Correcting a paddle after the hammer let an internet bid take the lot | The hammer stays down |

It also found three faults outside the replay. Each came from treating the old id as the lot.

| What happened | Now | Test |
|---|---|---|
| A stream whose bidder had bid over HTTP heard `outbid` at the slip, and then neither `leading` nor `won` | Any stream that was told a standing follows the bids | `StreamNoticeTest` |
| A maximum that was confirmed just after an Undo was refused with "The lot had closed", beside "On the block". A half-typed one was wiped | Both go to the new offering. An exact bid is not sent, since it answers the old price | `e2e/corrections.js` |
| The sale's own export no longer imported, because the void lot's reserve had been lowered | A closed lot may be restated with either reserve. Any other change is refused, and names the new id | `ReserveCellsTest` |

## What that test could not break

These ran against the first version, on three ledgers and two gateways as real processes.

| Attempt | Result |
|---|---|
| 1,608 bids, strikes, hammers and pauses that crossed, in a live and a timed sale, with two clerks striking at once. Owners and gateways were killed four times each | 167 re-offers. Every retry got the same bytes, no price fell, no lot closed twice, every bid was carried or dropped once, and commitments, invoices and the books agreed |
| Reading maximums on 27 paths as a viewer, a rival and the public | None showed while the goods were on offer. A viewer could read them between a pass or a withdrawal and the second offer. They now stay secret until the goods are sold |
| A premium rise, then two strikes | The buyer paid the old premium |
| A cluster of 0.4.0 with one gateway still to be upgraded | 503 `upgrading`. Afterwards the same key struck a bid that 0.4.0 had stored |
| The Java client with its only gateway dead during two strikes | It followed both, and reported the win |

Each strike adds `-R` to an id of at most 128 characters, so lot 1 is refused its 64th unless staff choose a new id.
