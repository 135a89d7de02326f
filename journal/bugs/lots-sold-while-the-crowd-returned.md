# Lots sold while the returning crowd kept their bidders out

**Found by** a separately run test at full size, and repeated by another on one machine.

**How it showed.** Every server restarted under a crowd. Lots closed 3 to 7 s after the gateways listened, and bids that had been retried without a break got `closed`. An outage of the ledgers alone did the same.

**Cause.** The gap ended when a port opened or an owner returned. The bids' new connections then waited among the pages' for their handshakes, and no owner heard of that queue.

**Fix.** Lanes report a jammed door, and that keeps [the outage](../one-outage.md) open, within bounds.

**Cost.** Lots close later after such a fault, and a flood can move ends for a bounded time.

**Tests.** `DoorsTest`, `leases/doors.txt`, and `InputSchedulerTest.theDoorIsJammedWhileNewcomersWaitLongAndUntilTheyCanHaveDialledAgain`.
