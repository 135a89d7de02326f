# After a power cut, two silent nodes or one unknown seed keep every shard down

**Found by** a separately run test of [the fix for old disks](old-disks-of-moved-shard.md), which brought it. **Still open.**

**How it shows.** All five ledgers reboot, and three return. Shards whose members are all back get no owner; 0.3.0 resumed them. A seed that was never set up, or
that was retired before a restore, does the same with every node back. Only the ledgers' logs say why. A vouch, or taking the seed out, ends it.

**Cause.** `Inquiry.awaited` cannot tell these from old disks whose shards have since moved to the silent nodes. Its count of two does not grow with the cluster, so a large one
will need a vouch after most power cuts.

**Why the fix stays.** Without it such old disks give false receipts, which is worse than a wait. In a large cluster a quorum of the directory's members could probably speak for the
rest, if enough other nodes agree that its copy is the newest. That has not been tried.

**Tests.** `known-issues/two_silent_nodes_stop_all.py` and `known-issues/silent_seed_stops_all.py`.
