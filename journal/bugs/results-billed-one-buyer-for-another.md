# Results billed one buyer for another

**Found by** a separately run test.

**How it showed.** A platform wrote `N/A` under Buyer for two people. One was invoiced 1,430 where she owed 260. Any one Buyer with two names did the same.

**Cause.** The column was read with no check for placeholders, and no row was compared with the buyer whom it named.

**Fix.** A row that names nobody is left out and listed. Two people under one Buyer refuse the file, or the later row if they come in two files.

**Cost.** A buyer who changes their email between files must be corrected by hand.

**Tests.** `CarelessFilesApiTest.oneBuyerIsOnePerson`, `CarelessFilesApiTest.rowsThatNameNoBuyerAreListedAndRefuseNoOthers`, `FileGateApiTest.aPlaceholderIsNobody`.
