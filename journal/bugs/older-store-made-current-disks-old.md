# A store from an older copy made current disks look old

**Found by** a separately run test of the archive. It came with [tenures](old-disks-replaced-the-archives-history.md), and 0.5.0 passes.

**How it showed.** The store came back from a copy older than a shard's last change of owner, and a ledger was restarted meanwhile. The new owners called their disks old, and never archived or settled again.

**Cause.** An owner with a run forgot all earlier tenures. The writer of what was now the store's last run therefore looked like another history.

**Fix.** The last 16 tenures outlast a new run. A run whose writer came before all of them is compared by terms, but only if this log has noted a later run. Where the store lacks the noted run, a vouch waits for its bookings.

Accepting every run before the noted one was rejected: old disks may have written it after the store went back.

**Cost.** A note is up to about 450 bytes longer.

**Test.** `ArchiveRollbackTest.currentDisksAreNotTakenForOldOnes`.
