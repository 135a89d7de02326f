# A new cluster with a node down answered 503 `upgrading`

**Found by** the simulator, in five of 12,000 seeds, once its bidders abandoned bids. It was at first taught to accept the answer.

**Cause.** The agreement on a format was kept only in memory. An owner of the directory that had never heard a registered node waited a minute for it to be lost, and shards stayed in format 1 meanwhile.

**Fix.** The directory's policy holds the agreed format, and a cluster is founded with its first owner's. The simulator refuses that answer again.

**Cost.** A founder on an older release is shut out until it is upgraded.

**Test.** `AgreedFormatTest`, and every seed.
