# A restore put booked sales outside their house's home

**Found by** a separately run test of homes.

**How it showed.** A London house's sales were newer than the backup, and had booked lots. After the restore three of six lay in Hong Kong, with their bidders' names.

**Cause.** `Restore` dealt such sales to the shards in turn. It could not use the usual placement, which goes by where replicas are, since all of them are then on one node.

**Fix.** `LostSalePlaces` goes by the lost cluster's records. It takes a shard that is bound to the house's home, or else binds one that lay within it, or else any that is unbound. If every shard is bound to another home, the restore names the sale.

**Cost.** A home that was given to the sale alone, or to the house after the backup, is lost with the rest of that time.

**Tests.** `LostSalePlacesTest`.
