# An altered backup was restored

**Found by** a separately run test of backups.

**How it showed.** Someone who could write the file changed a lot's title and renewed the digest, and the restore took it.

**Cause.** The digest had no key, and comparing it was left to the operator.

**Fix.** The digest is signed with the `cluster` secret, which is the only one that `gavel backup` is sure to have. A restore needs that secret, or the digest as `--digest`.

Taking unsigned backups as before would have fixed nothing, since a forger can make any file look old. So they open with `--digest`, and the refusal prints it for an operator who did not keep it.

**Cost.** The restore command has one more option, and backups are of format 3, which 0.5.0 refuses.

**Test.** `OperationsIT` forges one, and `UnappliedLogIT` restores those of earlier releases.
