# A restore lost a confirmed revocation

**Found by** a separately run test of revocations.

**How it showed.** A token was revoked while the archive's store was down, or just before every disk was lost. After the restore it worked again, unless a gateway or receiver had lived to give the revocation back.

**Cause.** Only settlements waited for the archive.

**Fix.** A revocation still takes effect at once, but is confirmed only when it is archived. The wait is for the entry that first recorded it. Each retry logs another, and waiting for the latest would never end with a slow store.

**Cost.** The answer comes about a quarter of a second later, and is 503 `outcome_unknown` while the store is down.

**What is left.** [Bars and erasures](restore-lost-a-confirmed-bar.md) were mended later.

**A backup.** With every process and disk gone, "revoked after the backup" and "never revoked" leave the same bytes. We first concluded that nothing could be done. But Gavel can refuse both:
a restore from a backup now [revokes everyone](revocations-filled-a-disk.md), and says so. It records one fact for all houses, because a house that began after the backup is in no list.
The price is that everybody signs in again, and that each house needs a token from the operator. Its date is the restoring machine's.

At first that fact also superseded the backup's revocations, as a house's own does. Their keys then got new answers, the houses' lists were emptied, and a revoked bidder whose provider sends no `iat` was let in again.
A restore needs no room, so it now supersedes nothing, and is in no house's list.

**Tests.** `UnappliedLogIT.aRestoreKeepsEveryAnswer`, `ArchiveRestoreTest.aRevocationIsConfirmedOnlyOnceARestoreWouldHaveIt` and `RevocationIT`.
