# A platform's buyer's invoice lacked the paddle that won

**Found by** a separately run test.

**How it showed.** A buyer whom results had named was invoiced under a paddle that nobody had raised.

**Cause.** Such a buyer gets a paddle of their own, since they may have won under several.

**Fix.** Each line has the platform's paddle that won it.

**Cost.** None.

**Test.** `CarelessFilesApiTest.anInvoiceNamesThePlatformsPaddleThatWonEachLot`.
