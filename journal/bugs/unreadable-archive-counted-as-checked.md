# An archive that could not be read counted as checked

**Found by** two separately run tests, of the archive and of suspected bugs.

**How it showed.** Old disks with an old secrets file served, settled and said `Healthy`. A later restore then offered a lot that had been charged for. One flipped bit in the newest segment did the same. And ledgers that had each been given their own `archive` secret were healthy too, though no one secrets file could restore them.

**Cause.** A new owner took damage for a reason to start again with a snapshot, and skipped the comparison with the archive's end. A replica with no leader took it for a silent store. Nothing made a node read what another had written.

**Fix.** An owner that cannot read its shard's last run neither archives nor settles, and the status says why. A vouch or `gavel archive --renew` is the operator's word to go on. A run's name has its writer's token, so disks of an earlier term wait even if the run is unreadable. Each owner also decrypts the policy's object, or after a change of secret the directory's last run.

**Cost.** Damage at the archive's very end used to mend itself at the next change of owner. It now holds up that shard's settlements until the renewal.

**Tests.** `ArchivePolicyTest.ownersThatCannotReadTheArchiveSettleOnlyOnceItIsRenewed` and `oldDisksThatFormedAGroupNeverSettle`.
