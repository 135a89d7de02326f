# Wrong assumptions about S3

**Found by** a review that compared the code with Amazon's documents. None was seen on Amazon's own service.

- **Directory buckets** met the manual's conditions, but list in no order and know no `StartAfter`, which every reader of the log needs. They are now refused by name, and a listing that comes out of order is an error on any store.
- **Versioning,** which the manual advises, turns a delete into a marker, so erased data stayed for good. Only a rule of the bucket can remove old versions, since the ledgers must not be able to. The manual now gives that rule.
- **The module had no test.** `S3StoreTest` now runs against SeaweedFS, which `.ci/run s3` installs and starts.

The same review doubted the checkpoint with which the bundled receiver opens its books, since a reader can block it without an error. That loses nothing: each start then commits a row to `runs` before it answers anyone, and that commit syncs the whole write-ahead log.
