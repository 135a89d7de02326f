# Keeping photographs

**Problem.** A photograph was confirmed once one store had it. Neither backups nor the archive had a copy, so a restored lot could name a file that was gone. The sender keeps the originals, but Gavel cannot count on that.

| Option | For | Against |
|---|---|---|
| Put them in the shard's log | Every recovery has them with no further step | A sale of 1,000 lots has gigabytes of them, which would be synced and copied beside the bids |
| Pass them through a ledger to the archive | Gateways need no new option or credentials | Up to 8 MiB at a time on the links that carry bids, and the public's reads of missing files would reach the ledgers |
| A job that copies the store now and then | Simple | A confirmed photograph is unsafe until it runs |
| **Gateways write to both stores** | Nothing new touches a ledger | Gateways need the archive's address, and the right to write under one prefix |

Only the last was built, so the others have no measurements.

The copies lie under `photographs/`, beside the clusters' folders and not in one, so a restore from the archive has nothing to do. They are not encrypted. They are public, a gateway should not hold the archive's secret, and that secret is retired after some weeks while a photograph is kept for good.

Each gateway compares the two stores once, a minute after it starts. That covers what 0.7.0 stored, a new archive and a new store alike. In a rolling upgrade the last gateway to restart covers whatever the old ones took meanwhile. It costs 512 listings.

A backup copies the store after the shards, so it has every photograph that its lots name. Putting them back is a step of its own outside a local cluster, since the store may be lost without the ledgers, or the ledgers without the store. The file is read twice, so that nothing is written from one whose signature then fails.

**Cost.** An upload makes two writes, and gets 503 while the archive's store is down. Backups grow by the size of the store.

**What remains.** A copy whose bytes have rotted is served as it is. [Two other gaps](bugs/check-did-not-read-photographs.md) were closed later.
