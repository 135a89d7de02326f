# A vouch trusted an archive that lagged behind the books

**Found by** a separately run test of the operator's tools.

**How it showed.** Two ledgers and the store were lost, and the store's replica was 4 s behind. The vouch said that no bookings were needed, and a booked lot was sold again.

**Cause.** Only a restore compared the archive with the books. An owner ended its own hold once its log had the archive's tail.

**Fix.** The owner first asks the bundled receiver for the shard's latest booking, and stays held if that is after the archive's end. The end of its own log would not do, because a second vouch moves that past the lost closes. A held shard is not archived, so the archive's end stays put.

**Cost.** A vouch from the archive waits for the bundled receiver, which reads its bookings once for each shard.

**Test.** `ArchiveRollbackTest.aVouchStaysHeldIfTheBooksShowThatTheArchiveLags`.
