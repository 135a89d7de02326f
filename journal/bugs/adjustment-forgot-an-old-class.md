# An adjustment forgot the class by which 0.7.0 had charged

**Found by** a separately run test, whose model followed 200 random sales across the upgrade.

**How it showed.** A buyer was put in a class free of tax after bidding, and 0.7.0 closed the lot with no tax. The class was later cleared. An adjustment of the hammer price then added tax.

**Cause.** Format 7 records the class that each close and adjustment charged. Format 6 kept only the class at the bid.

**Fix.** The amounts are a record too. `AdjustedCharges.chargedClass` takes the last amounts that the terms gave this buyer, passing over those that staff stated, and finds the class that gives them. It tries the recorded class first, so a lot of format 7 gets the answer that it had.

**Cost.** An adjustment works the charges out up to once for each class. If two classes give the same amounts at the old price and differ at the new one, the first is taken.

**Test.** `StandingsTest.anAdjustmentKeepsTheClassThatFormat6ChargedLast`. [The model's run](../totals-across-the-upgrade.md) has the rest.
