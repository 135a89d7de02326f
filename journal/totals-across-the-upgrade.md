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
