# The store's client departed from S3's documents

**Found by** a review of the design. Each point was then compared with Amazon's documents, except that the need to repeat a 409 was found only in another maker's.

| What was wrong | Fix |
|---|---|
| S3 asks clients to repeat after 409, 500 and 503. Photographs and `--mend-from` made one attempt | Photographs use the client's standard strategy, with 409 added. `--mend-from` insists as a restore does |
| A bucket with a default Object Lock refuses a write with no checksum | Each write has `Content-MD5`, which stores know better than the newer kinds |
| Only a restore tried conditional writes, when it was too late to choose another store | A cluster writes one empty object twice before it takes a store, and the status says if the second write went through |
| Any read could trickle for 170 s | It has 10 s for its head, and then a time by its length |
| Versioning left delete markers for good, and a move to Glacier makes objects unreadable | The manual names the rule to add and those to avoid. The ledgers have no right to read a bucket's rules |

The ledgers' own calls still make one attempt each, since their callers repeat them and know that a first attempt may have taken effect. A cluster that already has its archive is not probed, so that no upgrade stops its settlements.

**Cost.** One MD5 of each object that is written, off the ledger's thread.

**Tests.** `StallingStoreTest`, and `ArchivePolicyTest.aStoreThatIgnoresConditionalWritesIsNotTakenAndTheStatusSaysSo`. Nothing was run against Amazon's own service.
