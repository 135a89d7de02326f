# The status said Healthy while a house's saves were refused

**Found by** a separately run test of the core, which nearly filled a follower's disk.

**How it showed.** Publishing a sale and putting off an end got 413, whose text says to tell the operator. `gavel status` ended with `Healthy`, and named no disk.

**Cause.** The refusal is [meant](one-house-filled-the-disks.md). But a node named those houses only to its peers, and once in its own log, and that node need not own the sale.

**Fix.** Each node's status names them too. The command prints the node and the houses, and ends with `A DISK IS FILLING`.

**Not done.** `healthy` and `--check` still pass. A rolling restart waits for them, and that is how a node gets a larger disk.

**Cost.** One more field in a node's status.

**Tests.** `DiskSharesTest` and `StatusCommandTest`.
