# Units, currencies and zones in a heading were ignored

**Found by** a separately run test of the importer's fixes.

**How it showed.** `Reserve ('000 GBP)` of 80 was saved as £80. So were `(kGBP)`, `(TEUR)` and `(₹ lakhs)`, and `(RMB)` or a Currency of `Dollar`
passed in a sale in pounds. `Ends At (NYC)` was read in London. Meanwhile `(in £s)`, `(GMT/BST)` and `(last bid)` were refused.

**Cause.** The importer listed the words to refuse, and any unknown word passed.

**Fix.** `Remarks` lists the words that change nothing. Any other, in the heading of amounts or times, in a Currency or Time Zone cell
or in a number's format, must be a name of the sale's own currency or zone.

**Cost.** A harmless remark that is not listed, or not in English, is refused until it is taken out. So is `(NYC)` in New York.

**Tests.** `TwoReadingsTest`, and `WorkbookTest.anAmountFormattedInAnotherCurrencyIsRefused`.
