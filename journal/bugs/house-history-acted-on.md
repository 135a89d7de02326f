# A shard acted on a house's history while it copied it

**Found by** a separately run test of the houses' connectors.

**How it showed.** After 250 changes to a house, each sale in a shard that was new to it posted its first event to old and deleted webhook URLs, and not to the live ones.
After 1,001 erasures, a returning bidder's name that was saved in a new sale vanished.

**Cause.** A shard copies a house's changes 200 at a time, and treated the state after each batch as the present one. Every old erasure was queued again.

**Fix.** No webhook is called while the shard lacks a change that its node's copy of the directory has, and no hand-over goes to an address that has been replaced there.
An erasure is left out of the copy if the directory recorded it before it placed the house's first sale in that shard, and the shard has no earlier event of the house.

Comparing only the sale's creation with the erasure's time would have trusted two shards' clocks, and could have kept a name that should go. Here a wrong clock can only erase as before.

**Cost.** A house's webhooks pause for the few milliseconds in which a change is being copied.

**Tests.** `HouseIT`, in `aShardThatIsNewToAHouseActsOnlyOnItsPresentState`.
