# Drafts never left an archive in a folder

**Found by** reading, in a separately run test of the archive.

**Cause.** A folder's object is written under a hidden name and then linked. A kill leaves that draft, which no listing shows, so it never expired. It may hold a bidder's details after they have been erased.

**Fix.** Expiry also deletes the drafts of segments and snapshots that are older than its cutoff.

**Test.** `StoresTest.theOldDraftsOfKilledWritersAreDeleted`.
