# The log beside two Raft libraries

## The problem

The Raft core was written here because no library guards against an old or empty disk ([own-raft.md](own-raft.md)). The
libraries' speed had been measured only in throwaway prototypes before the build, never beside this core.

## How to be fair

`experiments/raft-libraries` gives all three the same client, batches, state machine, faults and 350 ms election timeout,
on three JVMs of two cores each. The state counts the commands applied with none missing, so a lost one would end the run.

| System | What it was given |
|---|---|
| Gavel | The real core, segment log and links, under a small host in place of the ledger. No RocksDB and no witness |
| MicroRaft 0.9 | A clock at 20 times speed, since its timeouts are whole seconds. A Netty transport on its own thread, and a preallocated store that syncs but cannot be read back |
| SOFAJRaft 1.4.1 | Synced votes, 50 ms of election jitter instead of 1 s, and no snapshots |

## Three rounds

`experiments/raft-libraries/run`, a round at a time, on an otherwise idle 32-core AMD EPYC VM whose host has other tenants,
with Temurin 25. A round runs all four in an order that its fresh seed picks, and pauses each leader twice.

| System and settings | p50 at 6,667/s, ms | p99, ms | Most commands/s, millions | Gap after a kill, ms | Gaps after a pause, ms |
|---|---|---|---|---|---|
| Gavel with a small ledger's flags: ZGC, the quick compiler | 1.00, 0.92, 1.02 | 1.63, 1.50, 1.64 | 0.84, 2.37, 2.33 | **28, 27, 30** | 349-371 |
| Gavel, Parallel GC, 32 in flight | 0.73, 0.73, 0.68 | **1.23, 1.20, 1.11** | **2.54, 2.59, 2.69** | 66, 70, 76 | **338-355** |
| MicroRaft, Parallel GC, one in flight, 8 to a message | 0.74, 0.65, 0.72 | 2.16, 2.77, 2.08 | 2.30, 2.38, 2.25 | 371, 395, 374 | 366-444 |
| SOFAJRaft, Parallel GC, its segment log | 1.60, 1.45, 1.37 | 5.04, 6.85, 6.62 | 0.36, 1.43, 1.54 | 570, 519, 416 | 417-696 |

The two low rates came from the first two trials on a new machine. The cause was not traced.

## Finding the libraries' settings

On the same kind of machine. **Each row is one run**, with its
own seed or shared with one other row. They were made to find the libraries' best settings, and Gavel's were not tuned.
These runs warmed up for a second longer than `run` now does, and paused the leader three times.

| System and settings | p50, p99 at 6,667/s, ms | Most commands/s | Gap after a kill, ms | Gaps after a pause, ms |
|---|---|---|---|---|
| Gavel, ZGC | 0.97, 2.04 | 1,703,000 | **29** | **374, 355, 333** |
| MicroRaft, ZGC | 1.16, 4.08 | 1,044,000 | 381 | 418, 370, 385 |
| MicroRaft, ZGC, one entry in flight, 8 to a message | **0.70, 1.30** | 2,465,000 | 389 | 405, 406, 381 |
| MicroRaft, Parallel GC, 32 in flight | 0.76, 1.38 | **2,476,000** | 361 | 449, 419, 403 |
| SOFAJRaft, ZGC | 1.55, 5.09 | 786,000 | 384 | 790, 551, 500 |
| SOFAJRaft, Parallel GC, one in flight, 4 MB messages | 1.46, 6.26 | 1,423,000 | 396 | 1,007, 430, 430 |
| SOFAJRaft, Parallel GC, its segment log | 1.26, 5.01 | 1,683,000 | 405 | 528, 445, 752 |

One earlier round, with ZGC and no tuning, ran on a machine at a load average near 50:

| System | p50, p99 | Most commands/s | Kill | Pauses |
|---|---|---|---|---|
| Gavel | 0.94, 5.11 | 1,502,000 | 57 | 383, 356, 338 |
| MicroRaft | 1.46, 9.28 | 1,421,000 | 389 | 418, 447, 437 |
| SOFAJRaft | 1.59, 6.87 | 870,000 | 495 | 560, 600, 447 |

No run had a needless election or lost a command.

## What it shows

No library wins overall. On the same collector and compiler, Gavel and MicroRaft have the same median, and Gavel had the
lower p99 and 9 to 20% more commands a second in every round. With a small ledger's flags its median is 0.3 ms behind.

**The wrong guess** came from the single runs, where tuned MicroRaft beat untuned Gavel by 0.7 ms at p99 and by 45% in rate.
That was put down to Gavel handing each sync to another thread. The gap closed with the hand-over still in place, once
Gavel had Parallel GC and more entries in flight. MicroRaft's p99 of 1.3 ms did not recur, though its row here combines
the collector of one early run with the settings of another.

Gavel's gap after a kill is a fifth to a thirteenth of MicroRaft's, because it takes a broken link as news and the
libraries wait out the timeout ([fast-failover.md](fast-failover.md)). After a pause all three wait, and it is ahead of
MicroRaft by some 50 ms.

All three order over fifty times the storm's 6,667 bids a second. Neither library can keep promise 6: in the prototypes
both lost commands when a node came back empty, which was not tried again here. The core stays.
