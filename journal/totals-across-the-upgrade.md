# Totals across the upgrade from 0.7.0

**Problem.** A separately written model of live sealed sales ran 200 random sales on a real cluster of 0.7.0, upgraded it, and went on. It set 45 aside before the upgrade, and disagreed with 26 after it. One of those, a total of 131.30 where it expected 130.00, fitted no known bug.

**The total was right.** An adjustment gave the lot to an underbidder, and charged him the 1% fee on internet bids. The model believed that he had no bid, because format 7 plays a sealed bid in the place of what its limit leaves, and his would then have come too late.
But 0.7.0 had opened that lot, and played bids by their uncut amounts, so his was accepted. The model had applied the new rule to an old opening, and noticed nothing until then because the price was the same.

The model was then taught two rules of 0.7.0 for the steps before the upgrade: that order, and that a lead which is put back uses its limit. Its rules for format 7 were not touched.

| | Sales | Set aside under 0.7.0 | Disagreed after the upgrade |
|---|---|---|---|
| The first model, before the fixes | 200 | 45 | 26 |
| The corrected model, with the fixes for [classes](bugs/adjustment-forgot-an-old-class.md) and [leads](bugs/old-put-back-lead-used-a-limit.md) | 400 | 5 | 0 |

The second run compared 1,329 openings, 612 totals, 1,816 adjusted totals and every bidder's committed sum after the upgrade. The five that were set aside are adjustments that 0.7.0 made. In the one that was read, it charged a buyer without the exemption that the close had given, as format 7 no longer does.

## A rolling upgrade

`testing/upgrade-drills/roll` now starts from 0.7.0. It also works out every premium and tax of its traded sales, and compares each close and adjustment with the books, the invoices and the summary. It then loses every ledger, restores the archive, and compares them again.
It ran with `RATE=150 WATCHERS=100 SEED=453605`, on five or six cores of a busy machine, through ten kills and freezes of ledgers.

| Run | Staff's last calls | Result |
|---|---|---|
| 1 | 1 of 1,563 lost | A withdrawal, while a gateway was stopping. The drill had not recorded its tries |
| 2 | 1 of 1,589 lost | The drill chose a gateway at random for each try, and chose the stopped one ten times running. No gateway read the withdrawal before the end |
| 3 | 0 of 1,025 lost | Tries now go to each gateway in turn. 6,279 keys and reads kept their answers, 785 closes were booked once each, and the amounts of 120 closes, 38 adjustments and 29 invoices agreed before and after the restore |

The first loss looks like the second, but that was not shown. Both fell before the step to the new format, where the drill used to excuse any loss, since 0.6.0 did not date staff's commands. It now excuses none.
