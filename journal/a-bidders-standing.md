# A bidder's standing

**Problem.** A separately run test of 0.7.0's rules found 23 bugs with no fault at all, most of them where a new feature met an old one. A bid lived in the lot's record, the history, `OwnBid`, the sealed book and a file's cells.
Placed and held bids were carried, lowered, guarded and charged by separate rules, and an adjustment looked for a bid under the present buyer's id. The two twins were split along the same seams.

## One twin

`TwinTest` draws every command and rostrum action in timed sales, and in live ones with open and sealed books. It takes its list from the protocol, and fails if one is never drawn in some kind of sale, or never accepted.
Only a release of held charges is never accepted, since that needs a recovery. A quarter of its evenings begin in format 5. It compares each answer, each lot's view, charge, book and public prices, and each bidder's sum and groups.

It was written after reading the reports and the code, so it is not an independent model. Its charges, limits and groups are worked out afresh each time, but its replay and its queue of freed clients follow the engine's closely.

On the code before the fixes, it disagreed in 146 of 150 seeds. An evening stops at its first disagreement, so common bugs hid rare ones. These were plain from the messages: a group's name, the override, an unseen sealed bid, the order of a carried book, and cancelling on a closed lot.
Others showed as wrong groups (44 seeds), wrong committed sums (27) and wrong charges (2). So each fix was then taken out by itself.

| The bug that was put back | The first seed that fails |
|---|---|
| A group's name, waiting bids' order, the override | 1 |
| An unseen sealed bid, a carried book's order, a resting lead's limit, a cancelled bid's group, the auctioneer's book, cancelling on a closed lot | 3 |
| A paddle's limit after results | 4 |
| A resting lead in a group | 14 |
| A held bid's terms | 19 |
| The public prices | 24 |
| A cancelled buyer's sealed bid | 33 |
| A lowered maximum's sealed raise | 37 |
| Stated charges, a cut bid's tie | 46 |
| An old bid's source | 70 |
| A later class | 80 |
| A corrected paddle's source | 189 |
| A platform's buyer's terms, a file's rows | None of 200. Earlier draws found them at 129 and 91 |
| A corrected "plus one" | None of 200, with the earlier draws |

With every fix in, it agreed on the gate's 200 seeds and on 900 fresh ones. A seed takes about 0.3 s of a core.

At first it missed the cancelled buyer and the lowered raise. Each needs three particular commands on one lot. Draws that make such runs, a buyer who fails to pay and a lowering just after a raise, found both.
Changing the draws moves every seed, and two rare finds then fell outside the gate's 200. So the rare ones have plain tests too, in `StandingsTest`.

It does not replay a clerk's ask, or a corrected paddle after a cut or a hammer, which `RoomReplayTest` and `CorrectionsPropertyTest` do. It repeats no row of a file, and has no recovery.
It showed one thing that was left: correcting the paddle of a "plus one" whose leader has since raised asks for a limit of one increment more. That refuses too much, and sells nothing wrongly.

One false alarm looked grave: replicas whose bytes differed. The generator had sent a field of format 6 to a shard in format 5, which a real owner refuses.

### Twenty thousand fresh seeds

The twin missed two later bugs. It had no delayed commands, so [a stall](bugs/stall-lapsed-a-waiting-bid.md) could not show. It had copied the engine's [wrong test for a resting lot](bugs/strike-under-a-hand-dropped-resting-bids.md), and even with that corrected, 550 evenings never drew the case.
Each evening now ends with both runs of commands, which moves no earlier draw. Put back, the first bug fails seed 13, and the second seed 141.

It then ran 10,000 fresh seeds, and after the mends below, 10,000 more. It disagreed in four and in three. None had a wrong buyer or charge.

| Seed | The disagreement | Verdict |
|---|---|---|
| 203092 | A live sale's first lot, after an import | [The engine's bug](bugs/screens-stayed-on-a-closed-lot.md), fixed |
| 203112, 203693 | A "plus one", after a corrected paddle | The twin decided other bidders' ties again, and let a raise lower a maximum. Mended |
| 200556, 301615 | A strike is refused, since a maximum "was lowered along with this raise" | That check runs only for sales from before format 6, which list no lowerings. It errs towards refusing, and names the remedy. Left |
| 302244 | An unchanged save of a lot whose time is up is refused | Its reserve had been lowered, which probably makes the save a change. Nothing is lost. Left, and not traced further |
| 309477 | The public list of a re-offer's bids has one more early price | The lot had been offered again at its opening. Left, and not traced |

## Which bid a bidder has

| Option | Verdict |
|---|---|
| Move the held bid's terms into `OwnBid`, and make it the only record | A bidder can have a placed and a held bid at once, and cancelling one must bring back the other. Old records would still need today's reading, and each hot bid would write more |
| Store the winning bid's terms in each settlement | It does nothing for lots that are already closed, or for an underbidder whom an adjustment names |
| Leave the stores, and have one class read them | Chosen. `Standings` says which bid a bidder has, whose bid a buyer stands for, and whose bids a re-offer leaves behind |

So the stores remain, and the two look-ups in `Charges` and the list in `Replay` have gone. `Replay` and `Unsealing` remain two loops, since one goes by history and the other by amount, but they now drop the same bidders and cut by the same `Eligibility.affordable`.
Whatever can be derived is derived, so that it holds for old data: the paddle behind a platform's buyer, and an old bid's source. Only what a running sum or a choice depends on is stored: the paddle whose limit an adjustment uses, and the class that was charged.

All of it is under one predicate, `keepsStandings`. A bid that takes the lead now always writes its `ChargedAs`, which is three bytes, and tests one more flag.

## A lot that is put back

| Option | Verdict |
|---|---|
| Say in the manual that its lead counts | The auctioneer's slip would cost an absent client a lot |
| Seal its bids again | The price would fall, after the room has seen it |
| Let the lead rest, and treat a leader who has since bought as a seller | Ben's 150 would lie under her dead 160, and the lot be passed. With no underbidder, the room would have to top a bid that cannot buy |
| Let it rest, and place the bids again if she cannot buy | Chosen. Ben leads a new lot at 100, which an auctioneer can defend to both |

A reopening already makes a new lot in this way. The simulator's clerk did not follow it at first, and left the new lot on the block for ever, so a program that runs a rostrum must read the lot from the answer. If the lot cannot be offered again, it stays open and she is treated as a seller.

## Readings that were chosen

- A new hammer price alone keeps the class that was charged, unless the present one is cheaper. Naming the buyer uses the present class, which is how staff correct a wrong one.
- A held bid that was never played is its bidder's last bid. One that was cancelled or dropped is not.
- A platform's buyer stands for the paddle only while the lot has stayed with that platform. A cancellation ends that.

## Left open

[Dating a waiting bid](dating-waiting-bids.md) has the one case in which such a bid can still lapse.

A raise without "plus one" has none, whether it comes by hand or from a file with no such column. The instruction belongs to an amount, and keeping it would bid more than the new row says.
