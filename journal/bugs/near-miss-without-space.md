# A near miss without a space was left out, so blocked bidders were approved

**Found by** a separately run test of imports.

**How it showed.** `BidderStatus`, `SpendLimit` and `Approved Y/N` were only named as unused.

**Cause.** The word had to follow a non-letter, and only a field's first name was guarded.

**Fix.** The word counts anywhere in a heading. A heading with approved, registration, blocked or the like is refused if there is no
status and its cells hold one. Only a heading's first 200 characters are read, and no long cell has its case changed: for a word of
Greek sigmas that takes quadratic time, as a separately run stress test found.

**Cost.** None for ordinary files: `Preserved` and `Approved By` still pass.

**Since 0.5.0** this list of words is gone: [any unknown column with data is asked about](../unknown-columns.md).

**Test.** `ColumnsTest.noUnknownColumnOfBiddersIsDropped`; `SizeTest.theCaseOfALongWordIsNeverChanged`.

**Not done.** Guarding every other name by the heading alone would refuse `Registration Date`.
