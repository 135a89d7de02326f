# An id of over 15 digits in a workbook was saved as another id

**Found by** a separately run test of imports.

**How it showed.** The number 1234567890123456789 was saved as 1234567890123460000, and the person who was listed as declined could
bid. A lot that had become a date in an East Asian format was saved as `46025`.

**Cause.** Numbers are rounded to the 15 digits that Excel shows, and the result passed as an id. The library has no codes for those
built-in date formats.

**Fix.** A number of over 15 digits is refused as an id, and those formats are known as dates. A date of type `d`, which the library
cannot read, is now named by its cell instead of being called damage.

**Cost.** Such ids must be in cells of text.

**Test.** `WrittenWorkbookTest.aNumberTooLongToKeepIsNoId` and `datesAreKnownInEveryForm`.
