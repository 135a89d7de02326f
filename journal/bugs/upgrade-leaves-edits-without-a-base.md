# Old cells undid edits of lots that format 4 had imported

**Found by** a separately run test of imports.

**How it showed.** A cleared tax code came back, a moved end moved back, and a deleted lot returned, though the edits were made after the upgrade.

**Cause.** Bases were assumed only at the next file, by when the lot had been edited.

**Fix.** A save by hand first keeps the entry that it replaces, if no file has left a base. Removed lots are known by their own record.

**Left at first.** A field cleared or a name erased before the upgrade left no mark that a row's check can read. That was [fixed later](old-file-fills-older-blanks.md).

**Tests.** `FilesAfterUpgradeTest`.
