# A sheet was dropped without a word

**Found by** a separately run test of imports.

**How it showed.** One of two sheets of bids said `Cover Bid`. Its bid of 900 vanished, and the lot sold for 100.

**Cause.** Only sheets with every required heading counted as rivals.

**Fix.** A sheet is a rival if it has two known headings, or a row with figures that is as full as the header. Any other sheet with something in it is named in the answer.

**Cost.** A workbook with a wide table of something else needs `--sheet`.

**Tests.** `NothingDroppedTest.anotherSheetThatMayListLotsNeedsAChoice`, `NothingDroppedTest.anyOtherIsNamed`.
