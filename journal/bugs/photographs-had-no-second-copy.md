# Confirmed photographs had no second copy

**Found by** reading the promises against the manual.

**How it showed.** With their folder or bucket gone, lots named missing files after any restore.

**Cause.** Only gateways know that store, and backups and the archive were made from the ledgers.

**Fix.** [Gateways write each to the archive's store too, and backups copy them](../keeping-photographs.md).

**Cost.** Uploads get 503 while the archive's store is down.

**Tests.** `ArchivedPhotographsTest`, and `PhotographsIT` with real processes.
