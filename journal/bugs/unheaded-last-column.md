# A last column without a heading could not be skipped

**Found by** a separately run test of imports.

**How it showed.** A CSV with notes in such a column was blamed on missing quotes.

**Cause.** Any cell beyond the last heading was taken for half of an unquoted amount.

**Fix.** If the header and every row are equally wide, it is a column, and is asked about like any other.

**Tests.** `NothingDroppedTest.aLastColumnWithoutAHeadingIsAskedAbout`.
