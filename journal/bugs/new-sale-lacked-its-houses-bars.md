# A new sale ran without its house's bars and accounts system

**Found by** a separately run test.

**How it showed.** Two cells' ledgers were parted as a house made its first sale in the far one. The `PUT` got 503, but the sale could be read and given lots. A barred bidder won, and every charge went to the cluster's receiver, in 4 of 4 sales.

**Cause.** The gateway committed the sale, and only then waited for its shard to copy the house. A profile did not wait at all, so an old erasure could empty a house's first.

**Fix.** [The wait comes first](../new-sales-await-their-house.md), for both. In the same test the far sales now get 503 and read as 404.

**Tests.** `HouseApiTest.noSaleIsMadeInAShardThatLacksItsHousesBars` and `aHousesFirstProfileIsNotEmptiedByAnEarlierErasure`.
