# Cold ledgers deposed each other after a restart

**Found by** `bench/restart`, on full cores.

**How it showed.** After a power cut one ledger won all 13 shards at 4.1 s. It lost them to a second at 5.4 s, which lost them to the third at 6.3 s. Nothing had failed.

**Cause.** A new owner's first turns run code that is not compiled, and took 280 to 570 ms. The election timeout is 350 ms, and grows only after three stalls, or five seconds of other programs' load. Each successor was just as cold.

**Fix.** For 8 s after a restart, a node allows the longest silence to each peer that it has heard to be cold too. A node that restarts alone allows nothing more, and nor does a new cluster.

In three restarts each, shards changed owners 12, 12 and 9 times before, and 0, 2 and 0 times after. The first receipts came no sooner, at 5.9 to 6.6 s, since the rig's cores were full.

**Cost.** If the owner is paused in those 8 s, it is replaced about 1.1 s later.

**Tests.** `CpuContentionTest.nodesThatRestartedTogetherBearWithEachOthersStallsForAWhile`, which fails without the fix, and `aNodeThatRestartedAloneSlowsNoFailover`.
