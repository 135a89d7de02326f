# Closing times were saved in another zone than the file stated, and the sale's own was refused

**Found by** a separately run test of the importer's fixes.

**How it showed.** In a London July, a workbook's date shown as `18:00Z` or `18:00-04:00` was saved as 17:00 UTC, and so was one under
`Greenwich Mean Time`. `MDT` passed in Phoenix. Yet `Central European Time` was refused in Paris, `US Eastern` in New York, and `SFr.` in a sale in francs.

**Cause.** The text of a date's format was dropped. Either season's name passed, even one that the zone lacks. `Central` was taken for a place,
from `US/Central`, and cut out of the longer name. Only English signs of currencies were known.

**Fix.** A zone in a format must agree, like one in a heading. A long name must be that of the time of year, and a summer name needs a zone with a summer.
Four more currencies have their local signs listed.

**Cost.** A workbook that shows `Z` needs `--zone UTC`, though its CSV does not. In a format, a word of three letters or fewer that does not look like a zone
is passed over, for `Uhr` and `de`. `EST` in a New York July is still read as local time, as people mean it. Unlisted local signs are still refused.

**Tests.** `WorkbookTest` and `TwoReadingsTest`.
