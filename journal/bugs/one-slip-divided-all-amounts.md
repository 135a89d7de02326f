# One mistyped cell divided every amount in a file by 1,000

**Found by** a separately run test of imports.

**How it showed.** With `£25,0000` or `£25,00` anywhere in a file, other lots' `£1,200` were saved as £1.20, and the answer was 200.

**Cause.** One cell that could be read only with a decimal comma set the decimal mark for all. Dates had the same shape: one `01/17`
set the order for all, even for dates with dots.

**Fix.** Other cells can now prove that a mark groups thousands, but not that it gives a third decimal to a currency with two. Such a
cell is refused, and the message quotes the witness. A cell with more decimals than the currency proves nothing, and with a comma it is
itself refused. One date settles at most one other. A date with dots is refused if any date has its month first, or if the zone is in
the Americas and no date has its day first.

**Cost.** `1.200` meant as 1.20, and `1200,0000` from a database, need `--decimal`. Some files need `--dates`.

**Test.** `TwoReadingsTest.oneSlipDoesNotDivideTheOtherAmounts` and `theOrderOfDayAndMonthNeedsMoreThanOneOddCell`.

**Not done.** Refusing every spare zero would refuse `1200.0000`, which is how databases export money. In a currency with three
decimals, [two cells](one-slip-multiplied-dinars.md) still settle the rest.
