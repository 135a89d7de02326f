# From a start to the first receipt

**Problem.** At the brief's size, the first receipt came 6.9, 9.7 and 9.2 s after the ledgers lost power. The aim was 5 s, and 3 if possible. After a restart of everything, a broadcaster listened at 7 s and a gateway at 11.
**The aim of 5 s is missed: the last run took 7.7 s.** The last section says what stands in the way.

**Method.** `bench/restart` kills three ledgers in mid-storm, removes their witnesses and starts them, with TLS and an archive in SeaweedFS. It alternates builds on one cluster. Each ledger had two cores, which stood in for four slow ones.
The machine was shared and full, so one build's times differ by up to half. CPU times, from async-profiler and `schedstat`, are steadier. A change with no figure of its own below was timed only with the others.

## Where the time went

A ledger, before. The times at full size were about the same as the rig's.

| Step | Ends at, s | It computes or waits | CPU, ms |
|---|---|---|---|
| The launcher, which checks the cache's sums | 0.1 | Computes | 80 |
| The JVM maps its cache and loads every class in it | 0.4 | Computes | 280 |
| Reading the options | 0.8 | Computes: picocli was not in the cache | 450 |
| Initialising the recorded classes | | Computes | 225 |
| Making the client of S3 | | Computes: it was not in the cache | 580 |
| RocksDB, and reading the log | 2.1 to 2.6 | Computes | 200 |
| TLS for links and for the monitor | 3.7 to 4.2 | Computes. The links' key was made twice | 600 |
| Comparing 13 shards with the archive, and the survey | 4.5 to 5.6 | Computes in the client of S3, and waits for the slowest node | 2,500 |
| Elections | 4.9 to 6.2 | Waits, 0.1 to 0.7 s | |
| Applying the storm's last seconds, leases, retries | 6.0 to 7.3 | Computes, in cold code. At full size this took 3 to 4 s | |
| Beside all that, the quick compiler | | | 4,500 |

A gateway or broadcaster spent the same 0.8 s, then 0.5 to 0.7 s on classes and 0.2 s on TLS. It then **waited for the quick compiler to finish 9,500 to 10,900 methods,** which took 3.4 s here and twice that on a small machine.
Last it waited for a ledger, for the revocations and, as a gateway, for its leases.

## What changed

| Change | Its gain | Its cost |
|---|---|---|
| The training has a stand-in for S3, TLS on every link, and a power cut before the recorded start. The client's jars are on a ledger's class path | Making the client takes 115 ms, not 580, and its first calls about 0.6 s, not 2.5 | Preparing takes 270 s of CPU, not 200, and leaves 35 MB more. The cache holds 2,100 more classes |
| The build rewrites picocli's classes as Java 8's, since the JVM does not cache Java 5's | The profile shows 125 ms in it, not 170, and 172 classes fewer are read | 1.5 s of each build, and a jar that differs from its maker's. **Undone:** 45 ms did not pay for that, and the step broke the build where Maven runs on an older JDK |
| A server's TLS reads no authorities, and does not stretch a key that stays in memory. A ledger keeps the key that it preloads | A context takes 30 to 40 ms, not 220 | |
| The recorded classes are initialised in spare time | A server no longer waits 3.4 s for the compiler | A storm in a node's first seconds meets colder code |
| Each save notes the commit index, so a replica can apply its log while it waits for a late fellow | **None shown.** See the wrong guesses | A few bytes in each save |
| A ledger loads TLS, Zstandard and its schemas while it reads its options | None shown on two cores. It needs spare ones | |
| Gateways and broadcasters are recorded at the usual thresholds | See the next table | |
| A gateway on two cores has no optimising compiler | See the next table | A bid costs it about twice as much once it is warm, by [the earlier figures](warm-up.md) |
| Ledgers that restarted together allow each other long stalls for 8 s | See [the bug](bugs/cold-owners-deposed.md) | An owner that is paused in that time is replaced 1.1 s later |
| A gateway allows a connected ledger 10 s for its handshake, and dials have threads of their own | See [the bug](bugs/broadcasters-dropped-handshakes.md) | |

| The rig, alternated, with 6,000 bids before the kill | First receipts in six sales, s | All three listen, s | All are proven, s |
|---|---|---|---|
| Before | 6.8, 6.1, 7.0 | 4.2, 3.9, 4.4 | 5.0, 4.9, 5.8 |
| The first four changes | 4.1-4.5, 5.6-6.1, 5.3-5.8 | 2.7, 2.9, 3.1 | 3.4, 3.7, 3.8 |
| And the next two | 6.0-6.5, 5.6-5.8, 5.7-6.6 | 2.5, 2.8, 3.0 | 4.0, 3.8, 3.9 |

The rig's ledgers have no idle core, so doing things side by side cannot gain there. In two of the last row's runs, cold owners were also deposed.

### Compiling beside a returning crowd

A host caps a two-core machine at about 1.5 cores in all, so a low priority does not make compiling free. With `--all --watchers 5000`, these are the compilers' seconds until the crowd was back.

| Recorded at | Broadcaster | Gateway |
|---|---|---|
| A tenth of the thresholds, and 0.3 for the gateway, which had both compilers | 6.9, 6.0 | 15.3, 13.8 |
| **The usual thresholds, with the quick compiler alone** | 2.4, 2.2 | 3.0, 3.0 |
| Four times them | 1.9, 1.9 | 2.6, 2.9 |
| As in the first row, with the quick compiler alone, the usual thresholds and no eager compiling | 2.4 | 2.8 |

Low thresholds had recorded all the code of the start itself. Without eager compiling, a broadcaster's first storm took 436, 620 and 365 ms against 297, 290 and 324, so the smaller recording keeps it.
I did not time a first storm on that recording in the rig. Four times the thresholds would leave out the code that runs once for each page.

## What failed, and wrong guesses

- **I first initialised only the classes that have an initialiser, and left the rest for spare time.** That cannot deadlock. But the 2,400 early classes took 0.7 s, and set off most of the compiling anyway: receipts came at 7.6 s, against 8.8 with all and 5.0 with no eager compiling, in one run each.
  All are now left. In the recorded order the thread enters each cycle of initialisers where a server's own thread did, so the risk is the one that any Java program with threads has.
- **I looked for a way to pause eager compiling, and found none.** The JVM queues a method as soon as the classes that it uses are initialised, and an ordinary start does that for about half. A directive that excludes a method does so for good.
- **A glance of 25 ms cannot tell whether a server is busy.** On a throttled machine it saw a pause, and a broadcaster warmed up through its crowd's return. The measure now spans half a second.
- **I expected applying during the survey to be free.** But links and a survey take a dozen turns, and applying lengthened each. From listening to proven took 0.6 to 0.8 s in the rig without it, and 0.9 to 2.4 s with it.
  So a replica now leaves its first 1.5 s to the survey, and applies early only if a fellow is later than that. This last step is tested in the simulator, and was not timed.
- **I expected the store to be slow.** It answered at once. The time went on loading its client.
- **A gateway does not open its port early,** as a broadcaster does. A bid would sit unread there, with no lease to protect it, where a refusal sends it to another gateway at once.

## At full size

Every server restarts. Each column is one run, on other machines, and has other work's changes too.

| Seconds from the kill | 0.7.0 | The first four changes | All but the smaller recordings and the two bugs' fixes |
|---|---|---|---|
| The ledgers have read their logs | | 1.3 to 2.0 | 1.8 to 2.8 |
| They are proven | | 2.7 to 3.6 | 6.1 to 7.9 |
| The shards have owners | 3.5 to 6.5 | 2.9 to 5.7 | 6.6 to 6.8, and one at 10.5 |
| A gateway listens | 11 | 8.0 | 9.5 and 10.3 |
| The longest gap in receipts | 12.8 | 7.7 | 10.8 |

The last run was worse. Its slowest ledger made no progress in the survey for 2.4 s after it listened. The 24 other servers now dial it in that same moment, it applies its log then too, and its dials waited behind its archive's calls. I could not tell those apart.

### The last power cut

This run had everything except the survey's first 1.5 s. The first receipt came after 7.7 s.

| Seconds from the kill | |
|---|---|
| 1.4, 1.6 | Two ledgers listen |
| 3.0 | The third does, on a machine of about half their speed |
| 4.3 | One of the first two is proven, so the slow one had answered two rounds |
| 4.5 to 7.2 | The slow one's thread is held up for 0.76 s, and then for 2.05 s. The other quick ledger still lacks its answers |
| 7.3 to 7.8 | Those two are proven, and every shard has an owner |

One proven replica is no quorum, so those two long turns cost 3 s. The slow ledger's thread ran for 0.87 s of them, waited 0.2 s for a core, and **was blocked for the other 1.7 s.** The ledgers had idle cores, and next to no stolen time or waits for a disk.

The slow ledger alone also accepted 37 connections a second, from 3 s until past 20 s. That fits 24 lanes that each dial it every 0.6 s, as `LedgerLinks` does beside a link that is silent or relayed, dropping the last attempt.
A handshake takes several turns of the node's own thread. So on a node with long turns none may finish in 0.6 s, and the dropped ones keep its turns long. That is from reading, and was not reproduced.
A lane could keep an attempt that outlives the time allowed for connecting, and make no more until it ends. [That was done afterwards](bugs/redials-swamped-a-cold-ledger.md).

## What stands in the way

- **The survey needs the slowest ledger,** which reads its log after 2 to 3 s. Of that, 0.8 s passes before Gavel's own code runs.
- **A cold ledger applies slowly.** One shard had 251 entries left at 8 s, and got its owner at 10.5. The ledgers' compilers used 1.3 to 1.5 cores for 30 s.
  In its long turns the node's thread ran for only a third of the time, and waited for a core for a sixth. My guess for the rest is the lock on the compiler's queue, which is long. That is not measured.
  A ledger with no eager compiling gave 5.0, 5.0 and 4.2 s in the rig against 7.6, 7.4 and 4.1, so a smaller recording is the next thing to try. It must not slow a first storm.
- **Gateways' handshakes share the thread that answers the survey.** Moving them to the links' threads is untried.
- **One node usually wins every shard,** since it is proven first, and then meets every gateway's retries and watches on its one thread.
- **Each shard reads the archive by itself,** with about ten requests, though only three streams are read. Sharing them would save about two thirds.
- **A gateway waits in turn** for its links, the revocations and its leases, which took 4.5 to 5 s after it had found the cluster. Nearly all of that was spent waiting for owners.

## What blocks a cold ledger

The guess above was right. I sampled the futex on which the node's thread slept, and its holder, every 2 ms in `bench/restart`. Three ledgers shared four cores of a full machine.
In its first 10 s the thread waited 1.7 to 2.6 s for the JVM's `MethodCompileQueue_lock`, nearly always held by the quick compiler. That searches the whole queue for each method, and eager compiling makes the queue thousands long. The optimising compiler's low priority accounted for under 0.1 s.

| Ledgers, alternated | The last sale's first receipt, s | Waiting for the lock, s |
|---|---|---|
| As shipped | 11.6, 12.2, 9.8 | 1.7 to 2.5 |
| `-XX:-AOTCompileEagerly` | 7.2, 7.1, 7.2 | 0.2 to 1 |
| As shipped, in a second series | 9.9, 10.7, 14.7 | 1.7 to 2.6 |
| Recorded at the usual thresholds | 10.4, 11.2, 14.7 | 1.5 to 2.7 |
| `-XX:Tier0InvokeNotifyFreqLog=10`, so that the thread asks less often | 10.4, 11.7, 10.7 | 1.1 to 1.9 |

Only giving up eager compiling helps, and that exists for a first storm, which I did not time. So nothing was changed.

**On starved cores** a replica's first 1.5 s, which it leaves to the survey, had passed before its first turn. It then spent 1.4 s of a 12 s wait on loading the rules' classes. That time is now counted in ticks (`EarlyReplayTest`).
The separate test still fails, with 7 and 8 s against 5, and 5 to 10 s before. The thread gets a twentieth of a core, and needs about twenty turns of 20 to 50 ms of cold code.

### Without eager compiling

The question, written before any machine was borrowed: on four-core machines with a tunnel, how much sooner does a power cut's first receipt come if the ledgers do not compile eagerly, and what does a first storm pay? One machine's rig has no idle core, so it overstates the gain.

`bench/fleet` ran `hot-lot --watchers 8000 --bids 10000 --bidders 1000` against three four-core ledgers, one gateway and two broadcasters, with TLS and an archive in SeaweedFS. The two settings took turns. The hosts took up to 1.7 of a ledger's cores, so the times are rough.

| The ledgers | After a power cut: first receipt, s | Receipts' p99, s | Slowest error, s | With no fault: longest gap, ms | Receipts' p99, ms |
|---|---|---|---|---|---|
| Compile eagerly | 7.7, 13.1, 4.5 | 14.9, 17.3, 5.1 | 5.3, 4.6, 3.0 | 39, 40, 71 | 541, 329, 220 |
| Do not | 4.3, 3.1, 3.1 | 4.9, 3.5, 3.6 | 3.0, 1.7, 2.4 | 94, 135, 210 | 194, 552, 179 |

On [quiet, whole cores](timing-the-fixes.md), with no server compiling eagerly, a first storm's receipts took 19 to 23 ms at p99 against 11 to 13, and the ledgers did a sixth more work.

So it is a real trade-off. The power cut's aim of 5 s is within reach, but the owner then stalls for up to 0.2 s in a first storm of half the size, and a stall of 0.5 s moves ends with no fault. The default stays until both have run at full size.
`GAVEL_JAVA_OPTS=-XX:-AOTCompileEagerly` on the ledgers gives the other behaviour.
