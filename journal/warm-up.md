# The first storm meets a cold JVM

**Problem.** A storm lasts three seconds, and may be the first real work that a ledger node ever does. In the
[baseline](baseline.md) each ledger burned 2.2 to 2.7 cores on 7,400 bids a second, followers as much as the owner. Per
thread, the largest user on a small VM was the optimising compiler. Meanwhile the node's one thread ran interpreted or
profiling code, and receipts queued for hundreds of milliseconds.

**Why a follower is not warm enough.** It has applied bids, but has never batched, answered or published one, and after
a failover it must do so at full rate at once.

**Chosen.** After it starts serving, a ledger runs a private cluster of three inside its own process, with real sockets,
segments and RocksDB, and puts 15,000 bids and 2,000 closes through it. The classes are the production ones, so the
compiled code is the code that a storm uses. It also runs on the quick compiler (C1) alone.

The full crowd of 300,000 on a 32-vCPU machine, first storm after a start, alternated:

| | Bid-to-screen p99 | Receipt p50 | Receipt p99 | Cores for each ledger |
|---|---|---|---|---|
| Baseline | 1,177, 1,108, 841 ms | 507, 361, 146 ms | 1,082, 860, 413 ms | 2.2-2.7 |
| Rehearsal, C1, and unsorted state writes | 691, 589, 606 ms | 44, 86, 43 ms | 167, 225, 146 ms | 0.8-1.0 |

The three changes were timed together, so this does not say what each is worth.

**The wrong guess** was that a rehearsal would let the optimising compiler stay on. With it on, the rehearsal took 10 s
on an 8-core VM and about 25 s of CPU for each ledger, and the first real storm still cost each ledger 0.8 to 1.0 core
there. A direct comparison, with each gateway pinned beside its readers, was spoiled by a noisy host: two of its six
runs waited over 100 s for CPU in all. Among the runs that waited under 15 s, receipt p99 was 42 ms with C1 (one run) and
249 and 379 ms with both compilers. That is thin evidence, and it agrees with the gateway's ([fan-out.md](fan-out.md)).

**The price** is peak throughput: C1's code is slower, which shows only far above the storm's rate.

**Considered and dropped.** Keeping the rehearsal's files in `/dev/shm` would spare the real disk, but a container's is
often 64 MB, and filling it would break the witness.

## Cold nodes also lost elections

A separately written checker cut the power to all three ledgers under load, and saw terms go from 3 to 8 within five
seconds of the restart. By our reading of the code, a node applied its whole replayed log in one turn, and sent no
heartbeats meanwhile. The core now hands out 48 KB of entries a turn.

The same checker pinned six JVMs and six busy loops to three cores for ten minutes, and counted five elections that no
fault called for. The deposed owners had been silent for 0.2 to 1.8 s. A longer fixed timeout would lengthen every real
failover, so the timeout now follows the evidence: after three stalls in two minutes it becomes four times the third
longest. The third longest, so that one or two real faults change nothing.

The first ceiling was 1.4 s, and it was wrong. On a machine with three or four runnable threads for each core, the
checker then saw a paused owner cost 2.5 s and 210 errors, against 0.6 s before. A needless election costs bidders
less than a slow one, so the ceiling is now 0.7 s. An owner that is kept off the CPU for longer does lose its shards.

The saturation run, repeated with the same seed, then had four needless failovers against five
([independent-check.md](independent-check.md)). So the longer timeout is not shown to help, and the problem is open.
