# In a currency with three decimals, one odd cell multiplied the other amounts by 1,000

**Found by** trying what [an earlier fix](one-slip-divided-all-amounts.md) had listed as not done.

**How it showed.** In a sale in Kuwaiti dinars, one `25,00` made another lot's `1.200` twelve hundred dinars.

**Cause.** It took two cells to show that a mark gives decimals, but one to show that it groups thousands. With two decimals that is safe, since nothing else explains three digits. With three it is not.

**Fix.** Both take two cells there, unless one has both marks, as `1,200.500` does.

**Cost.** Such a file needs `--decimal`.

**Test.** The last rows of `TwoReadingsTest.oneSlipDoesNotDivideTheOtherAmounts`.
