# Old disks settled, and replaced the archive's history

**Found by** a separately run test of the archive.

**How it showed.** Old disks formed a group while the store was down, and were rightly barred when it returned. After one restart in turn they settled, and a restore then offered lots that the real history had charged for.

**Cause.** The comparison went by terms and indexes, and a second history uses the same ones. Once the old disks had been through enough elections and entries, they seemed to hold the archive's last entry.

**Fix.** Each owner logs its *tenure*, which is its token and its stream's random id, before it writes a run. Its successor adds the index at which the tenure ended. An owner may follow a run only if its own log has that run's writer, for as far as the run goes. `Tenures` keeps the list in the shard's note.

Comparing entries' digests was rejected: the entry has often left the memory by then, which is the very case that passed.

**Cost.** One more note at each change of owner. A run that 0.5.0 wrote has no tenure, and is compared by terms until its shard has a newer one.

**Test.** `ArchivePowerCutTest.oldDisksThatFormedAGroupNeverSettle`.
