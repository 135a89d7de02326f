# Adding an archive to a running cluster never ended

**Found by** a separately run test of upgrades.

**How it showed.** The manual's script restarts one ledger, and waits for `gavel status --check`. With five ledgers it waited for ever, and three to five of six lots went unsettled meanwhile.

**Cause.** The first directory owner that had `--archive` adopted it for the cluster. The other owners then could not settle, which is rightly unhealthy, and only the next restart could mend that.

**Fix.** From format 5, a node's record says whether it lacks the option. While any does that is in a shard and is not being drained, a cluster that has never had an archive adopts none, and settles as before. The status says that there is no archive, and what one waits for.

Deferring only the adoption would have let the script finish, but the restarted owners would have held their settlements under a healthy status.

**Limit.** Moving or dropping an archive is unhealthy until `gavel archive --renew`, as is adding one after a drop. Those restarts must wait for `/readyz` alone.

**Test.** `ArchivePolicyTest.aFirstArchiveBeginsOnceEveryLedgerHasItAndHoldsNothingUpUntilThen`.
