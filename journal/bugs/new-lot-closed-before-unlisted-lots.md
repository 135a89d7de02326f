# A new lot closed before lots that its file left out

**Found by** a separately run test of imports.

**How it showed.** A file with lots 2 and 6 closed 6 before 3.

**Cause.** A new lot follows the row before it. The manual said that the lot before must be in the file, and nothing checked.

**Fix.** The ledger looks at the first few lots between the two rows, and refuses the new one if any would not end before it.

**Rejected.** Following the sale's own previous lot. The store scans only forwards, and a second day's file should not follow the first day's.

**Tests.** `TimetableApiTest.aNewLotDoesNotCloseBeforeLotsThatTheFileLeavesOut`.
