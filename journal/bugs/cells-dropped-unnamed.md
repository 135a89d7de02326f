# Cells were neither saved nor named

**Found by** a separately run test of imports.

**How it showed.** Estimate merged over two columns gave high = low. `Estimate` beside `High Estimate`, and `Surname` beside `Name`,
vanished. `Image 3` alone replaced image 1.

**Cause.** Only unknown headings were named, and the number of an image's column was never read.

**Fix.** Every column that is left out is named, by its letter if it has no heading. The merged heading, half a range and an image
column out of place are refused.

**Cost.** `ignored_columns` is longer for some files.

**Test.** `TwoReadingsTest.everyColumnThatIsLeftOutIsNamed`, `halfOfARangeOrOfTheImagesIsRefused`;
`WrittenWorkbookTest.aHeadingMergedOverTwoColumnsOfDataIsRefused`.

**Left at first.** An empty First Name beside a Last Name shortens a stored name. A mark in the command would tell the sale, but would
change the digest of ordinary files, so that a retry across an upgrade was not recognised. Without one the sale cannot tell it from a
correction.
It was [fixed later](half-a-name-and-old-names.md).
