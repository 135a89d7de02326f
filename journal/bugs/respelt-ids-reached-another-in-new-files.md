# Calls and results took a respelt id for another

**Found by** a separately run test.

**How it showed.** A call for client 0042 was booked for 42, and a result for lot 1.10 gave its buyer lot 1.1.

**Cause.** Only a file of bids told the ledger which ids had been numbers.

**Fix.** Every reference is marked as it is read, and the gate looks for a twin.

**Cost.** A few scans for each lot that is a number.

**Tests.** `FileGateApiTest.aLotThatMayBeRespeltReachesNoOther`, `FileGateApiTest.norDoesAClient`.
