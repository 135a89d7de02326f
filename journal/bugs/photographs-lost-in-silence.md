# Copies of photographs were lost in silence, and a hung store hid the rest

**Found by** a separately run test, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| The archive was moved as the manual said, and its check passed. The new one had no photograph | The procedures restarted only the ledgers, and the check's remark left its status at 0 | They restart the gateways too, and keep the old store until the check passes. That [exits with 3](check-did-not-read-photographs.md) |
| The store was emptied. Gateways served the archive's copies with no word, and every backup succeeded with none | The stores were compared only at a start, and a backup copied whatever was listed | A read that finds a file only in the archive warns, and begins a comparison. A backup is read back, and names the sales whose photographs it lacks |
| With the store frozen, each read took 10 s | It waited out the store before it asked the archive | It asks the archive too after 0.5 s |

**The backup's status.** The file is kept, and the status is 3 only if it got no photograph at all. Failing at any lack would let one house stop a script's upload of every backup, by typing an address that never was. So a store that lacks only some gives a line on standard error and the status 0. Taking the archive's copies would need another option, and the archive's credentials wherever backups are taken.

**Not chosen for the hung store.** Asking the archive first for a while after a failure still makes the first reads wait 10 s, and again whenever that while ends.

**Cost.** The shards of a backup with photographs are read once more, and loaded one at a time into a temporary folder. That was not timed on a large cluster. An uncached read takes a thread, and a store that needs over 0.5 s has the archive read too.

**Tests.** `ArchivedPhotographsTest` and `PhotographsIT`.
