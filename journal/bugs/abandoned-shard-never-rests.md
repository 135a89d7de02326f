# The replicas of a shard that was given up asked for votes for ever

**Found by** the simulator.

**How it showed.** When a founder was lost before a shard formed, the directory gave the shard up, and its other replicas went on surveying or canvassing many times a second.

**Cause.** Nothing told them.

**Fix.** Time stands still for a replica that has no leader and whose node's directory says that it is abandoned. It still answers.

**Cost.** None found.

**Test.** `AbandonedShardTest`.
