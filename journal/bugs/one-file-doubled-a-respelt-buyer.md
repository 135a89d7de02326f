# One file of results doubled a respelt buyer

**Found by** a separately run test of format 7's fixes.

**How it showed.** Buyers 00882 and 882, with one name and email, got two invoices if both were in one file.

**Cause.** The search for other spellings read the store, to which an earlier row's buyer had yet to be written.

**Fix.** It reads the working set.

**Cost.** None.

**Tests.** `CarelessFilesApiTest.aBuyerWhoIsRespeltWithinOneFileIsOne`.
