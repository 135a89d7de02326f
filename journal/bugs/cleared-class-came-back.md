# A file brought back a buyer class that staff had cleared

**Found by** a separately run test.

**How it showed.** Staff typed a bidder's class and later cleared it. A file that still had the class set it again with no question, so the buyer paid no tax. A limit and a consignor's code did the same.

**Cause.** No file had given the field, so its blank looked as if it had never been filled.

**Fix.** A save of one bidder remembers what it clears, and a cell with that value is in doubt.

**Cost.** One small write for such a save.

**Test.** `CarelessFilesApiTest.whatStaffTypedAndClearedDoesNotComeBackUnasked`.
