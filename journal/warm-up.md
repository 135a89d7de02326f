# The first storm meets a cold JVM

**Problem.** A storm lasts three seconds, and may be the first real work that a ledger node ever does. In the
[baseline](baseline.md) each ledger burned 2.2 to 2.7 cores on 7,400 bids a second, followers as much as the owner. Per
thread, the largest user on a small VM was the optimising compiler. Meanwhile the node's one thread ran interpreted or
profiling code, and receipts queued for hundreds of milliseconds.

**Why a follower is not warm enough.** It has applied bids, but has never batched, answered or published one, and after
a failover it must do so at full rate at once.

**Chosen, until 0.4.0.** After it starts serving, a ledger runs a private cluster of three inside its own process, with real sockets,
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

## A recording in place of the rehearsal

**Problem.** The rehearsal left every node under six cores on the quick compiler for good, which doubled a gateway's cost for a bid. It also took 12 s of CPU and 8 s before a
ledger was ready, and needed rules for when to give way to real bids. JDK 25 can keep method profiles in its AOT cache, so a node might compile without rehearsing.

**Method.** Three two-core ledgers and a two-core gateway on loopback, on a quiet 32-vCPU machine, with three such rigs side by side and three rounds. The first storm is 6,667 bids a second over HTTP
from 2,000 new connections, which by itself nearly fills one lane. "Warm" is 30,000 a second, 32 to a write, ten seconds later. The restart kills all four processes, and ends at the first answered read.
These ran before bids became flat records.

The first trial trained on the benchmark's own storms, which is the best that a cache could do:

| | Ready, s | First storm p99, ms | Warm µs a bid: ledgers, gateway | Ledger, MB |
|---|---|---|---|---|
| Rehearsal, quick compiler, ZGC | 7.9-11.6 | 711, 290, 949 | 65-73, 30-33 | 770-792 |
| The same with the serial collector | 7.8-11.0 | 522, 366, 188 | 60-69, 31-34 | 253-271 |
| Serial, rehearsal, both compilers at the lowest priority | 10.9-13.2 | 1,047, 486, 522 | 57-63, 12-14 | 325-354 |
| Serial, a cache, no ledger's rehearsal | 1.6-1.9 | 699, 576, 140 | 54-70, 13-14 | 266-270 |
| The same, compiling eagerly | 1.9 | 128, 32, 19 | 51-64, 11-14 | 268-276 |
| The same, straight to the optimising compiler | 1.9 | 24, 26, 20 | 54-62, 11-12 | 268-277 |

**The wrong guess** was to take the last row. A method that waits for the optimising compiler is interpreted meanwhile. A new cluster has time for that, and a restarted one has not: it came back in 8.5 to 10.9 s
against 3, and its first storm had up to 1,063 errors. Lowering the compilers' priority with the JVM's flag made that worse, with 10,000 errors, because the flag lowers the quick compiler too.
So a node lowers only the optimising compiler's thread, by `renice`.

**What to train on.** `gavel load` would have followed the protocol for free. But it sends at a fixed rate, so on three cores it recorded an overload, and it took 38 s and 260 s of CPU on 32. Its cache left the gateway at 23 µs a bid:
few methods had reached the optimising compiler, and the JVM waits 250 times longer than usual before it profiles a method that was cold in training. A small driver that waits for its answers records the same work on any machine,
in 25 s. Together with a shorter wait, that gave 14 to 16 µs. One JVM for both servers was not tried: a recorded method is compiled only once every class that it touched is initialised, so shared code would wait for the other server's classes.

With that driver, G1 for the ledger, and no rehearsal in either server:

| | Ready, s | First storm p99, ms | Warm µs a bid | Restart, s | Its first storm's p99, ms |
|---|---|---|---|---|---|
| Rehearsal, quick compiler, ZGC | 8.0-8.5 | 660, 902, 917 | 71-79, 31-41 | 3.1-3.4 | 14, 16, 12 |
| **Chosen:** eager, the recorded classes initialised first, the optimising compiler at nice 10 | 2.1-2.2 | 296, 109, 82 | 61-66, 14-16 | 2.9-3.0 | 25, 16, 24 |
| Classes initialised when first used | 1.7-2.1 | 433, 148, 421 | 60-63, 13-16 | 2.5-3.7 | 90, 74, 29 |
| Methods compiled when first hot | 1.8-1.9 | 295, 340, 190 | 58-70, 12-16 | 1.9-2.4 | 118, 168, 138 |
| No change of priority | 2.0-2.1 | 246, 183, 173 | 64-69, 13-16 | 3.0-3.6 | 22, 32, 21 |
| Straight to the optimising compiler | 2.2-2.6 | 244, 208, 159 | 64-65, 14-15 | 3.5-5.8 | 76, 17, 51 |

Initialising the 4,000 classes takes 0.3 to 0.5 s, before any other thread starts, since initialisers that use each other can deadlock. A ledger holds 272 MB where it held 780.
G1 was taken over the serial collector, whose full collections would stop the node for longer than an election's timeout; that was not measured. ZGC also cannot use the cache's archived objects.

**The price.** A cache fits one JDK build, so a release cannot carry it, and each installation spends up to two minutes making its own. One that cannot write its own folder runs unprepared, with no rehearsal either.
The optimising compiler still works through the first storm, for about 2 s of a ledger's spare core. A restarted cluster's first storm is about 10 ms slower at p99.

## A crowd met the interpreter

**Problem.** Gateways that restarted into a waiting crowd [left requests silent for 5 s](independent-check.md#the-older-checks). The missing rehearsal was suspected.

**Cause.** Each thread's CPU, sampled every second of `close-gateways-killed`, showed the quick compiler at work for 26 s, of which the gateway was listening for 22. In a profile, 58% of that thread's time went on choosing
its next method. HotSpot searches its whole queue each time, and initialising every class at once queues every recorded method.

Each row is two starts on two cores of a shared machine, and one drill on four.

| | Listens after, s | Quick compiler done after, s | Its CPU, s | The drill |
|---|---|---|---|---|
| All classes at once | 1.7, 1.2 | 5.1, 5.3 | 4.3, 5.0 | 3,052 silences and 12,087 `overloaded`; an error took 5.6 s |
| Methods compiled when first hot | 1.0, 1.1 | | 0.7, 0.8 | No silence, but 7,175 `overloaded` |
| **Wait for the compiler after each 200 classes** | 2.2, 3.2 | 2.3, 3.3 | 1.8, 2.7 | No silence and no 503; the slowest answer took 2.1 s |
| The same after each 50 | 2.6, 3.5 | 2.7, 3.4 | 2.1, 2.6 | Not run |
| A directive that makes quick compiles block | 1.4, 2.0 | 2.3, 3.3 | 1.8, 2.4 | Not run: lanes would wait for every later compile too |

**The price** is that a gateway listens 0.5 to 2 s later. On the drill's shared cores its first answer came no later, at 7.7 s against 7.8. A ledger still queues everything at once, since its shards
need it back soonest. On that day's busier machine 0.4.0 failed the drill too, with 3,112 silences, so the rehearsal was no cure.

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
