# A node whose compaction failed never exited

**Found by** a separately run test of [the fix for nearly full disks](nearly-full-disk.md).

**How it showed.** Nodes logged that they were stopping, and then hung with their folders locked and ignored SIGTERM, so nothing restarted them.

**Cause.** The failure is reported on RocksDB's own thread. `Runtime.halt` still runs native destructors, and RocksDB's wait for that thread.

**Fix.** The node calls `_exit`, which runs none. Halting from another thread would still hang whenever a compaction thread was inside Java at that moment.

**Cost.** None found.

**Test.** `HaltTest` fails a compaction in a process of its own. The earlier test had only checked that the failure was reported.
