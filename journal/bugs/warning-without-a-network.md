# Commands printed a log line on a machine with only loopback

**Found by** running the `*IT` tests in a network namespace of their own.

**How it showed.** `gavel up` and `gavel vouch` printed "Failed to find a usable hardware address" as a warning, ahead of their own words.

**Cause.** Netty looks for a hardware address to put in its channels' ids, and warns when it uses random bytes instead. Gavel does not use those ids.

**Fix.** That logger shows only errors. It costs nothing.

**Test.** `LocalClusterIT` and `OperationsIT` show it, but only under `unshare -n` with loopback up. The gate does not run them so.
