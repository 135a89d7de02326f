# `--until` failed once a restored cluster had replaced its secret

**Found by** a separately run test of the archive.

**How it showed.** After a restore and the three rounds of a new `archive` secret, `--until` failed for every time, even a second ago.

**Cause.** To learn whether the time came before the restore, it always read that restore's plan, which never expires and was under the old secret.

**Fix.** A run of the directory from before the time shows that the cluster had begun. The plan is read only if there is none.

**Test.** `ArchiveRefusalTest.aTimeAfterARestoreDoesNotNeedThatRestoresPlan`.
