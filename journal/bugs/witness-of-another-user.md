# After one `sudo gavel up`, the user's own `up` failed

**Found by** a separately run test of access and deployment.

**How it showed.** Every ledger stopped with "permission denied" for a folder in `/dev/shm`.

**Cause.** The witness's folder was named after the cluster's path alone, and outlives the cluster.

**Fix.** The name depends on the user too.

**Cost.** A local cluster's first start after the upgrade counts as a reboot.

**Tests.** `LocalSettingsTest.eachUserHasTheirOwnWitness`.
