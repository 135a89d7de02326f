# Binding a clerk's command at its first key

**Problem.** A separately run test of 0.6.0's console found a third series of commands that acted on what the clerk had not seen.

| Steps | Result |
|---|---|
| `Tab 150 H` at 160 ms a key, with a bid of £500 landing after the `1` | Sold to paddle 150 at £500 |
| A click on the title, or a doubled Tab, then `Tab 150 B` | A bid of £150 with no paddle |
| A refused `N`, `200 Tab 12`, a colleague's `H N`, then `B` | £200 on the next lot |

Each earlier series had been answered with one more guard. They all looked back from the command's last key, and each kept its own state: `opened`, `typedAsk`, `corrected`, `justChanged`, `inSight`, `isAhead`.
Two of the new faults were such state going stale.

**Options.**

| Option | Fault |
|---|---|
| Look back further from the letter | No interval fits both `B` and `1200 Tab 150 B` |
| Refuse figures whenever the lot changes under them | One more guard, and the ledger would still be told the newest version |
| **Bind at the first key, and send that version** | Chosen |

**Decision.** `Boxes.begin` takes a view at a command's first key: the lot as shown, and as shown 400 ms before. `Turns.bound` starts from the earlier one and follows the steps that the clerk's own commands made, if they ended as expected.
The result is the lot and version that are sent, so the ledger refuses whatever else came between. The guards above are gone.

- A change that leaves the bidding alone, such as a pause, needs no time to be noticed.
- A bid with a typed amount is bound to its lot alone: see below. The first draft had no such exception, and also checked `N` on the page. The evening's test then failed, because an absentee bid on the unopened first lot refused `N`.
- A correction's dialog opens on the bound version even if that is old. Refusing it would make a hot lot impossible to withdraw.
- A command starts in Amount wherever the focus was. A figure outside the boxes, or after two Tabs, has it refused. Trapping Tab in the boxes was rejected, since the buttons must stay within reach of a keyboard.

**What binding made unnecessary.** A bid that a maximum beat used to lock the keys, and each dropped key prolonged the lock, so six `B`s at 450 ms gave one bid. Such a bid is now simply no step.
A refusal still locks, since in `H N 500 B` the 500 is bound to the right screen and meant for another lot. A repeated letter no longer prolongs that.

**Typed amounts.** They were first held to the version at their first key, and we guessed that a second try would do. A separately run test got 8, 6 and 1 of 12 through, with an internet bid every 3, 1.5 and 0.7 s.
A typed amount takes no meaning from the price, so only its lot is bound now. The ledger needs a version for every command at the rostrum.

| Option | Verdict |
|---|---|
| Name the version at the letter, as 0.6.0 did | Still loses to a bid that is in flight, or not yet on the screen |
| Make the version optional | Changes how a logged command applies |
| **Name the newest, and on `stale_version` read the lot and send again, five times at most** | Chosen. Each lost try leaves a refused bid in the lot's history. The rates above were not measured again |

**Cost.** A bid that lands while any other command is being typed has it refused, `Tab 150 B` and `105 A B` included.

**Smaller faults of the console.**

| Fault | Now |
|---|---|
| A reload lost `H N` in silence | The browser asks first, and the next load lists what had no answer. Sending them again would act on an unseen screen |
| `Z Enter` stuck if Enter beat the list of bids | It waits, and goes ahead only if the choice is the lot's last move. Reading the list at every version would cost a read for each bid |
| `N` waited 4 s after a strike among 1,500 lots | A re-offer is read by itself, and takes its first offering's place |

**Putting a lot back.** A logged command cannot gain an action, so format 6 has a flag in place of one. The lot may hold only maximums, as an upcoming lot does, so no replay meets a new case.
Keeping room bids was rejected for that reason, and so was restoring the current lot: the hammer that the opening confirmed has been charged. `Twin` knows only timed sales, so `PutBackTest` compares the lot with one that was never opened.

Since the lot stays current, `N` at first opened it again. The console now goes on from the lot that it saw before. The ledger keeps no earlier turns, so after a reload it starts from the first lot that is left, as "Next lots" shows.

**Tests.** `clients/web/e2e/bindings.js`. Each of those on an old fault failed on 0.6.0's pages.
