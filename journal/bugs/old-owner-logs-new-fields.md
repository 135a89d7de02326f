# An old owner logged a new gateway's fields, and replicas differed for good

**Found by** a separately run test of upgrades, with a gateway upgraded before the last ledger. The changelog gives the other order, but nothing enforces it.

**How it showed.** `PUT S?based_on=0` for a sale that existed got 200 from a 0.3.0 owner. A bid then gave a price of 151. Once that node was upgraded the
sale had its old increments, the price was 102, and the retry got another receipt.

**Cause.** [Format 3](../rule-formats.md) kept new fields out of an old shard's log by a check in the owner. An old owner has no such check. It skipped the
field and logged it, and the new followers obeyed it.

**Fix.** Below format 3, a replica turns a client's format-3 fields into unknown ones before it applies the command. That is how 0.3.0 holds them, so its
digests match too. A gate on each field was the first idea; it would have missed the digest, and the next field.

**Cost.** None for bids, or after the upgrade. In the wrong order of upgrade, such a write is unguarded and `clear_name` is dropped, since the old owner answers it.

**Tests.** `FormatsTest.newerFieldsThatAnOlderOwnerLoggedAreSkippedAsItSkippedThem` and `skippedFieldsKeepTheirBytesForDigests`.
