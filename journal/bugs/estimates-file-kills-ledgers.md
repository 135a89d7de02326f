# A small file of estimates stopped the ledgers, and again at each start

**Found by** a separately run stress test.

**How it showed.** A sale had 1,000 lots of about 350 KB each. A catalogue of 23 KB that gave only estimates stopped two ledgers with "the state database has stopped taking writes". They stopped again after a restart.

**Cause.** The gateway cut the file into steps by the file's bytes, and four steps could share an entry. The ledger merged each row with its lot's whole entry, and stored that: 280 MB in one entry.
The node took 256 MB of unwritten changes for a hung disk, and stopped itself.

**Fix.** A step stops after 2 MiB of merged rows, and its answer asks for the same step again. Senders already followed the step that an answer names, so the gateway did not change. Installing stops likewise.
The node no longer stops itself: it applies nothing more until the database has caught up. See [bounded work](../bounded-work.md).

Staging only the fields that a file gives was considered. It would have left the installing as heavy as before.

One trap: a part that is half staged must already count as a part, or an import that is given up would leave its rows behind.

**Cost.** Over such lots a file needs more round trips. The test's took 64 s on three busy cores, and none of another house's 891 bids failed.

**Tests.** `WorkTest`.
A cluster of 0.5.0 that this file had stopped was then started on 0.6.0, in one run. All three ledgers applied the entry, and the cluster was healthy.
