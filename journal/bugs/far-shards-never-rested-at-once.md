# The simulator awaited an instant at which every far shard rested

**Found by** `DistanceTest.faultsOfRegionsKeepThePromises`, whose seed 0 broke `PROGRESS` with every lot settled and every shard owned.

**Cause.** The check was wrong. To compare replicas, it awaited one instant at which every voter of every shard had applied as much as its owner.
The simulator's archive keeps objects for about 10 s, so even an idle shard takes a snapshot every 2.4 s at most, and logs a note of it. In this seed that happened about once a second.
With 11 shards over three regions, some note was on its way at each poll for a minute. Version 0.7.0 takes snapshots just as ceaselessly on this seed, and happened to find a gap.

**Wrong guess.** The new account of what a replica awaits was suspected. The last seconds of the trace show only notes, which the followers accept.

**Fix.** Each shard's replicas are compared whenever that shard is at rest. Within the same minute, every shard must have been compared under its present owner and voters. The product is unchanged.

**Not traced.** Why the snapshots came more often than every 2.4 s. The seed's log of 1,417 bytes probably drops each note before it is archived.

**Test.** The same one, with the same seeds and limits.
