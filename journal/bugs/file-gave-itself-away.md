# Five things that a file gave away were overlooked

**Found by** a separately run test of imports, and by reading.

**How it showed.** `Currency:,EUR` above the header passed in a sale in pounds. `EST` passed in a New York summer. One `2.50` made decimals of every `1.200` in dinars. A footer `Summe,1,100` became a lot. And a sound workbook without styles was called damaged.

**Cause.** Rows above the header were only shown. Either season's name stood for a zone. One cell was proof enough for a point. Footers were known by English words. The library was always asked for formats.

**Fix.** A currency or zone above the header counts as a column of it does. A zone's short name must be that of the season. Either mark takes two cells. A last row with a word among numbered lots and only figures for its title is refused. Formats are read if there are any.

**Cost.** A house that writes EST all year must write ET in summer.

**Tests.** `NothingDroppedTest.aCurrencyOrZoneAboveTheHeaderCounts`, `NothingDroppedTest.aZoneIsNamedForItsSeason`, `NothingDroppedTest.oneCellDoesNotMakeDecimalsOfThousands`, `NothingDroppedTest.aRowOfSumsIsRefusedInAnyLanguage`, `NothingDroppedTest.aWorkbookNeedsNoStyles`.
