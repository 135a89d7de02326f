# A house's first charge in each shard waited for the cluster's receiver

**Found by** reading, when [hand-overs](../hand-overs.md) were designed.

**How it showed.** A house had been settling with its own receiver. While the cluster's was down, a sale in another shard settled nothing.

**Cause.** Each shard had the cluster's receiver confirm the same mark for itself.

**Fix.** An owner skips that call if any replica on its node has logged the hand-over. That needs no new record, and nothing new to forget, since a restore or a resend already clears it in every shard.
The house's own receiver is still called, and the address must still be archived.

**What is left.** The first charge at an address [must wait](../hand-overs.md#limits). With more ledgers than replicas, an owner may share its node with no shard that has made the hand-over, and waits as before.
A record in the directory would cover that. It was not built: it needs a request from shards to the directory and a new kind of fact, which each restore and resend must withdraw, all for a delay that loses nothing.

**Test.** `HouseIT.aHousesFirstChargeInAnotherShardDoesNotWaitForTheClustersReceiver`. `HouseLimitsIT` pins what is left.
