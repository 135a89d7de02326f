# A catalogue is one entry

Lists are now [staged in small entries](staged-imports.md). The notice described here remains for logs that hold a whole one.

**Problem.** A list of up to 10,000 lots is saved all or none, so it is one log entry, and every replica
applies it in one turn of its loop. `experiments/large-import/run` posts such a list while another sale takes
1,000 bids a second. On a 32-core machine that other builds held at a load of 100 to 120, one run:

| List | Shards that lost their owner | Longest gap in the other sale's receipts |
|---|---|---|
| 10,000 lots, 1 MB | 19 | 483 ms |
| 10,000 lots, 33 MB | 15 | 725 ms |

There are only 13 shards, so some fell twice. The owner applies the entry first and falls silent. Then the
followers apply it, and whoever leads by then hears no quorum.

The profile of the small list is flat: about 130 ms of a ledger's loop on that machine, spread over a look-up
and four writes a lot. In the large one, half is the SHA-256 that tells a retry from a reused key. The quick
compiler has no intrinsic for it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Several entries, from the gateway | A failover between two leaves half a catalogue |
| Staged entries and a last one that reveals them | Every read of a lot, a timer or a count must learn about lots that are stored but do not exist yet |
| Apply one entry over several turns, or on another thread | It would also end the stall. But reads, snapshots and the database's writes all rely on an entry being whole between turns |
| Leave it to the timeout that lengthens after stalls | It needs three stalls first |
| **Announce the silence** | Chosen |

Before it logs or applies 160 KB or more in one piece, a node tells the other voters of all its groups that
it may be silent for 1.5 s, and 1 s more for each 20 MB. A follower takes that only from its leader. The notice
moves timeouts and nothing else, so safety does not depend on it. A broken link still starts an election at once.

The price is that an owner which freezes just after an import is replaced that much later, and that bids on the
same three nodes still wait while the entry is applied.

## What the first version missed

With elections gone, the 33 MB list got 1,045 of the other sale's bids refused as `overloaded`. A node refused
new work when 32 MB were waiting for the database, this one entry crossed that, and the bids that had queued
behind it were all read before the write began. The elections had hidden it. The limit is now 48 MB.

## Afterwards

Three runs on four cores of a separate machine whose other cores ran three more clusters. No shard lost its owner
and no bid got an error. The earlier version was not run there, so its figures above are not comparable in time.

| List | The request | Longest gap in the other sale's receipts |
|---|---|---|
| 1 MB | 0.91, 0.61, 0.76 s | 315, 178, 197 ms |
| 33 MB | 503 after 3.7 s; 2.8, 3.2 s | 820, 779, 962 ms |

The 503 is the router's patience running out, which is the same for a catalogue as for a bid.
