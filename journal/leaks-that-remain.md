# Leaks that remain under default settings

Each of these was looked at again for 0.8.0, when [backups were encrypted](encrypting-backups.md). Only the first got as far as code. The rest were weighed by reading, and left because every small fix found would do more harm than the leak.
Three that were first left for that reason were then mended, but for what earlier releases made: [photographs](bugs/photographs-outlived-sales.md), [emailed bidders' ids](bugs/id-confirmed-an-address.md) and [staff's old sessions](bugs/old-sessions-escaped-staff-yes.md).

## An erased name stays in the state files

**Tried:** RocksDB's `ttl`, so that an erasure is merged into older files within a week. The test wrote a name, flushed, replaced it, flushed, and waited with a `ttl` of 2 s. After 120 s the name was still there.
The first guess was that a quiet database looks for old files only twice a day, but waking it every second changed nothing. Its log showed a compaction queued each time, and both files stayed in level 0.
`periodic_compaction_seconds` rewrote each file by itself every few seconds, and never merged the two. A small house's ledger, with fewer than six flushes, has all its files in that level. A database with lower levels was not tried, and has RocksDB's default `ttl` of 30 days.

Compacting a shard by hand after each erasure would rewrite all of it on every replica at once. The log would also keep the name until about 50 MB more had come, so that must be cut too.
A deleted sale's events share packed blocks with other sales', some in the cold store, and rewriting those is a new logged command.

## The others

| Leak | Fix considered | Why not |
|---|---|---|
| A sign-in outlives its account at the provider | Shorter sessions that a refresh token renews | A provider's outage would sign bidders out as lots close, and a token from the house's own page comes with no refresh token |
| | The provider's back-channel logout | It is a new route. It reports the end of one browser's session, while a revocation ends all of a person's |
| Over 32 broadcasters are named by a wildcard | Name each in the header | A thousand names take tens of kilobytes, and proxies refuse such a page |
| | Narrow the policy by a `meta` tag | It must also list each sale's gateways, so pages would be compressed again in a storm. It would gain little while images may come from any `https:` host |
| | Keep the wildcard only under the page's own host | A house's pages at its own domain would then get the long header. Exact names also keep open pages from a broadcaster that is added in a storm |
| A ledger can destroy the archive | Credentials that cannot delete | The store's own expiry goes by age, and cannot know what a restore still needs. Versioning is the guard, and the manual says so |
| A home does not bind the directory, the archive or backups | A store for each region | That is a new feature, and a restore would then need every region's store |
