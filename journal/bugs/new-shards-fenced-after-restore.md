# Shards made after a restore began at token 1

**Found by** a separately run test of the operator's tools.

**How it showed.** A cluster grew after its backup and was restored. The shards that it made again were fenced by the receiver, so their lots never settled, and receipt ids repeated.

**Cause.** Only the shards in the backup were given the epoch. The same held for a sale that a vouch lost and staff entered again: it could land in a shard
that had kept its quorum, and so its old epoch, and start again at version 1.

**Fix.** One rule: every shard's token rises to the directory's epoch. Founders start there, an owner below it is told to hold an election, and no sale is
placed in a shard until it has. The state machine already follows its token's epoch. This also frees shards that an earlier release left fenced.

**Cost.** After a vouch for the directory, each shard that was not vouched for has one ordinary failover.

**Tests.** `VouchTest.aDirectoryThatLostItsQuorumTakesItsRecordsBackFromACopy` checks every replica's token.

**Other ways.** A command that lifts a shard's epoch would leave its token low, and so fenced. Raising every replica that is told to found would also raise a disk from before the restore, so only a replica at term 0 is.
