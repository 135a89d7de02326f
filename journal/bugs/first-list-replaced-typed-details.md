# A first list replaced a bidder's details, and its dry run did not say so

**Found by** a separately run test of the pages.

**How it showed.** A bidder's name, email and consignor code were typed. A list with older ones replaced all three, unlisted. Nor was a lot's changed description listed. An old list also restored an erased name.

**Cause.** With no earlier file, every cell counted as news. The dry run named only money, status and time. An erasure wiped the last cells, which made them news again.

**Fix.** In [the one merge](../weighing-cells.md), a cell with no base is in doubt if it differs from a value that staff gave. That covers bidders stored by any earlier version. A dry run names every field. An erasure leaves a mark, and no digest of the name.

**Cost.** A program that creates lots or bidders as JSON, and then changes them by file, must send `edits=replace` with its first file.

**Tests.** `FilesAndEditsApiTest.aFirstListDoesNotReplaceWhatWasTypedAndItsDryRunNamesEveryChange`, `FilesAndEditsApiTest.anOldListDoesNotRestoreAnErasedName`.
