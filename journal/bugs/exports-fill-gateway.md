# Exports at once killed the gateway

**Found by** a separately run test of the cluster under stress.

**How it showed.** A viewer asked 48 times at once for a 49 MiB export, and the gateway ran out of memory.

**Cause.** Each export gathered up to 128 MiB in no budget, and went on after its caller had left. Invoices did the same.

**Fix.** Each part takes room in `Gatherings` as it is added, until the reply. With no room, or no caller, the request ends with 503.

Having exports take turns with imports was rejected: a small export would wait behind a large file.

**Cost.** Of many large exports at once, most are refused part of the way through.

**Test.** `StaffApiTest.anExportTakesRoomAsItGrowsAndEndsWhenItsCallerLeaves`.
