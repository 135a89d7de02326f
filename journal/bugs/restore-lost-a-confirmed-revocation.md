# A restore lost a confirmed revocation

**Found by** a separately run test of revocations.

**How it showed.** A token was revoked while the archive's store was down, or just before every disk was lost. After the restore it worked again, unless a gateway or receiver had lived to give the revocation back.

**Cause.** Only settlements waited for the archive.

**Fix.** A revocation still takes effect at once, but is confirmed only when it is archived. The wait is for the entry that first recorded it. Each retry logs another, and waiting for the latest would never end with a slow store.

**Cost.** The answer comes about a quarter of a second later, and is 503 `outcome_unknown` while the store is down.

**What is left.** [Bars and erasures](restore-lost-a-confirmed-bar.md) were mended later.
A backup cannot be mended at all: with every process and disk gone, "revoked after the backup" and "never revoked" leave the same bytes. `restore_loses_revocation` shows that.

**Test.** `ArchiveRestoreTest.aRevocationIsConfirmedOnlyOnceARestoreWouldHaveIt`.
