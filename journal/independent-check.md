# A check from outside

The server, its simulator and `gavel load` were written side by side, so one misreading
of a promise could sit in all three. `testing/checker/` was written from the promises, the docs and the OpenAPI document alone.
Its README lists what it checks, and its tests plant a violation of every check.

Runs 1 to 14 and 49 were on one machine, and [15 to 48](#on-separate-machines) on separate machines. [The newest checks](#after-a-bids-path-was-rewritten) are at the end.

## Where it first ran

No separate machines could be had at first, so **runs 1 to 14 were on one machine**: 32 cores
shared with builds and simulations, at a load average of 50 to 115 in runs 1 to 11, and 15 to 73 afterwards. The
verdicts do not depend on that; the times do.

Except in runs 1 to 3 and 12, each node had its own network namespace, linked by a bridge, with TLS between nodes, and its
JVM was told that it had two cores. Other settings were the defaults.

| Fault | How |
|---|---|
| Cuts, and 5% loss | Packets dropped silently at the receiver. The kernel had no netem, so none were duplicated or reordered |
| Power loss | Each disk was an ext4 loop device, shut down without a flush, so unsynced writes were lost |
| Stalled or full disk | That file system frozen, or filled |
| Wrong clock | A preloaded library shifted one process's wall clock |

The checker sent 2,000 new bids a second (1,000 in runs 3 and 12). In runs marked "storm", `gavel load hot-lot` added 6,000 a
second for the first 30 to 95 s, and its own checker found nothing either.

## Runs

**No run broke a promise:** 0 violations in 7.8 million requests and 19.2 million states. Several missed their times.

| Run | Build | Replicas | Faults | Seed | Requests |
|---|---|---|---|---|---|
| 1 | e652004 | 3 | Kill, pause, no quorum, gateway killed | 315904208 | 116,256 |
| 2 | just after it | 3 | A damaged log while the only other copy was paused | 455854998 | 120,328 |
| 3 | the same | 3 | None; CPUs saturated for 10 minutes | 946480396 | 737,012 |
| 4 | d24f1e3 | 3 | Power loss, two crashes; storm | 632450684 | 392,455 |
| 5 | d24f1e3 | 3 | Kill, pause, cuts, stall, no quorum, gateway, loss; storm | 771342549 | 610,825 |
| 6 | d24f1e3 | 3 | Clocks, a full disk | 821698241 | 413,510 |
| 7 | d24f1e3 | 3 | Empty, old and damaged disks, each with and without the witness | 973131869 | 675,049 |
| 8 | d24f1e3 | 3 | Run 5 again; storm | 771342549 | 540,716 |
| 9 | d24f1e3 | 5 | Nearly all of these, mostly on two nodes at once; storm | 786951119 | 857,043 |
| 10 | e4a7c92 | 3 | Nearly all of these; storm | 754010028 | 825,963 |
| 11 | e4a7c92 | 3 | The owner's faults only; storm | 287653990 | 248,729 |
| 12 | ad1169c | 3 | Run 3 again | 946480396 | 733,836 |
| 13 | bd7009e | 3 | Those of run 10; storm | 213428987 | 790,142 |
| 14 | bd7009e | 5 | Those of run 10; storm | 311753559 | 787,812 |

Mistakes of the checking, not of Gavel:

- A first rehearsal died of a bug in the checker's client, and left no record.
- In run 5 the paused ledger got a SIGHUP as the shell that had launched the test ended, and stopped. Each later fault
  was then a second one, which made outages of 6 to 7 s. Run 8 repeats it.
- In run 8 the cuts and the stall hit nodes that by then owned nothing, so they show only that losing a follower costs
  under 130 ms. From run 10 the busiest owner was looked up first; a start of that run was abandoned to make this change.

## Losing an owner

The longest time in ms in which a sale had a bid waiting and decided none. Bold missed the aim, and "errors" are 503s.

| The owner | Aim | Run 1 | Run 5 | Run 8 | Run 9 | Run 10 | Run 11 | Run 13 | Run 14 |
|---|---|---|---|---|---|---|---|---|---|
| is killed | 1,000 | 729 | 573 | **5,013, errors** | 483 | 721 | 212 | 136 | 159 |
| is paused, across closes | 1,000 | **3,140, errors** | 582 | **3,803, errors** | 986 | **2,506, errors** | 940 | 461 | 389 |
| is cut off | 2,000 | | | | 525 | 1,681 | 891 | 387 | 387 |
| cannot send | 2,000 | | | | 548 | 1,636 | 1,028 | 452 | 357 |
| cannot hear | 2,000 | | | | 836 | **2,214** | 1,055 | 592 | 583 |
| has a frozen disk | 2,000 | | | | 1,219 | 1,502 | 1,098 | 1,067 | 1,040 |

In runs 9 to 11, 13 and 14, waking, healing or thawing caused no second election.

- In runs 1 and 8 the pause came under 2 s after another ledger had logged that it had restarted, and that one seems not
  to have been ready to help a quorum. After run 8's kill, the two survivors deposed each other twice.
- Run 10 has the longer timeout for starved machines, which was added after run 3. It is the likely cause of the slower
  takeovers: the ledgers' own logs put them 1.3 to 2.2 s after the fault. Run 11 is the same build, on a machine that
  was a little less busy, and does not cancel run 10.
- Runs 13 and 14 cap that timeout at twice the usual. They also had a quieter machine, with a load of about 30 to 65 and
  20 to 36 during these faults, so they do not show how much of the gain is the cap's.

## The other faults

In runs 1 to 11:

| Fault | Result |
|---|---|
| No quorum | Nothing was decided, no lot ended in an outage, and every retry resolved. Only `no_quorum` and `outcome_unknown` were given, but **not always within 3 s**: the slowest in a phase was usually 2.75 to 3.4 s, 3.9 s in run 5, and 5.2 s in run 8, where 434 requests also had no answer in 5 s. These times include the client's own delays |
| Power loss on every ledger | Every receipt survived. From the restart to the slowest sale's first decision: 7.5, 10.2 and 6.1 s without the witness (runs 4, 9, 10), and 9.4 s with it, when tokens rose by up to five before an owner held on |
| Power loss on the accounts receiver | One booking for each lot; gaps of 103 to 295 ms |
| An empty, old or damaged replica while the only other copy is cut off | In all twelve cases nothing was decided while it was cut off, and no receipt was lost. Bidding resumed by itself within about 2 s of healing |
| Two of three crash and one restarts | Bidding resumed 4.5 s (run 4) and 2.0 s (run 10) after the restart |
| A gateway is killed | No version went back; moving watchers were current again within 234 ms |
| Clocks moved by 5 s and 1 h either way, on an owner, a follower that then took over, a restarting node and a gateway | No lot closed early; the latest was seen closed 993 ms after its end, across a failover |
| A full disk | The node named the cause and exited with 70; a gap of 547 ms; it rejoined once there was room |
| 5% packet loss | Gaps of 186 to 302 ms and no election (699 ms and elections in run 5, with only two ledgers) |
| CPUs saturated for 10 minutes | **Five needless failovers**, with no errors and a longest gap of 860 ms. All six JVMs and six busy loops shared three cores, and deposed owners took 0.2 to 1.8 s to notice. Run 12 repeats it |

### Saturation again: still missed

Run 12 had the same script and seed as run 3, and the capped longer timeout. It had **four needless failovers**, where the
aim is none. Three came within 6 s, about six minutes in, and deposed each ledger in turn; the fourth came in the last
20 s. No bidder got an error, but the longest gap was 1,429 ms (860 in run 3), a close was seen 2,067 ms late (886), and
watchers got 275 `stale` notices (none). Four against five, from one run each, is no evidence that the longer timeout helps.

The machine's load was 19 to 73, and other work was not kept off the three cores. That does not explain the miss by
itself: nothing happened at the peak, and the first three failovers came at a load of 20.
The cause was [found later](saturation.md).

### The last two runs

Each was run once, and met every time that it measures. Run 13 overlapped the end of run 12, and its last minute the
start of run 14.

| | Run 13, 3 replicas | Run 14, 5 replicas |
|---|---|---|
| Load average | 20 to 68 | 15 to 56 |
| Slowest error in any phase (aim 3,000 ms) | 2,449 ms | 2,467 ms |
| Power off on every ledger for 2 s, witnesses gone: longest gap | 5,184 ms | 4,597 ms |
| Power loss on the accounts receiver: longest gap | 42 ms | 23 ms |
| Empty, old and damaged disks: decisions while the other copy was cut off | none | none |
| The same: from healing until every shard had an owner | 0.7 to 1.5 s | 0.8 to 1.8 s |
| A quorum crashes: from the restart until every shard had an owner | 2.0 s | 2.9 s |
| A gateway is killed: moving watchers current again | 74 ms | 27 ms |
| Clocks of some ledgers and a gateway moved by 1 h either way: early closes; latest close | none; 24 ms | none; 42 ms |
| 5% packet loss: longest gap, with no election | 233 ms | 272 ms |

In run 13 the ledger whose clock moved owned none of the checker's sales at the time. In run 14 the logs show planned
hand-overs being retried about eight times a second towards a dead or frozen ledger. Those shards held none of the
checker's sales, so what that costs bidders was not measured.

## Adding fencing, time given back and restores

The new checks were tried on old records and in rehearsals before the runs below. Every alarm was the checker's:

- I took a gap to end within 0.5 s of the first bid after it. In run 14 the ends imply that the new owners had logged
  their first entries about 1 s before any bid reached them. The bound is now 1.5 s, so an error of up to 3.5 s in a long
  outage's allowance would pass. In runs 10 and 13, five sales each, the first lot's new end was within 250 ms of the
  rule applied to the whole silence, and usually within 35 ms.
- I forgot that gaps under 100 ms apart add up, and that an owner may stall just before or after its gap.
- Lots made in a restored cluster do not start at version 1. My first fix took any first version, which a review caught;
  it must now be the first of the fencing token's epoch.

Two alarms showed something true that breaks no promise. A close recovered after a restore bore the backup's time in the
history, so it seemed to precede the lot's end; the checker now takes the booking's time. And an owner with a frozen disk
logs a batch about every 400 ms until it is deposed, so there is no gap to give back, and a bid sent 168 ms before an end
was refused as late. `shut out` now reports that.

One rehearsal with five replicas was left running beside 256 busy loops by mistake (load 340, b512a55). It had no
violation in 1.2 million requests, but a pause cost 1,124 ms.

## On separate machines

Build a7142de, on 24 virtual machines (AMD EPYC) with default settings, TLS between nodes and plain HTTP to clients.
Traffic went through tunnels that use the machines' own cores, and machines can differ in speed by a factor of two.
In runs 15, 16, 20 and 21 each ledger and each of two gateways had a two-core machine, the receiver one core, and the checker
and the storm shared eight. Runs 17 to 19 had three two-core ledger machines, one also holding the receiver, and four
cores for the gateways and the checker.

Cuts, loss, disk caps and power loss came from the platform; its power loss drops unsynced writes. Clocks were really set.
Each fault of an owner struck every ledger in turn, or two at a time of five. Each node followed a fixed timetable. The
scripts depend on that platform, and are not in the repository.

| Run | Replicas | Faults | New bids a second | Seed | Requests | Violations |
|---|---|---|---|---|---|---|
| 15 | 3 | All, in 10 minutes | 1,500, and storms of 6,667 with 2,000 watchers | 842465435 | 1,065,001 | 0 |
| 16 | 5 | The same | The same | 973025878 | 1,031,894 | 0 |
| 17 | 3 | Backup, every disk lost 18 s later, restore | 600 | 148408634 | 188,450 | 0 |
| 18 | 3 | Power loss with one node never back, `vouch`; a machine destroyed and replaced | 600 | 38632620 | 209,259 | 0 |
| 19 | 3 | None; four busy loops on each ledger's two cores for 10 minutes | 1,000 | 562463303 | 693,195 | 0 |
| 20 | 3 | The owner's faults again, but not the slow disk | 1,500, and a storm of 6,667 with 500 watchers | 706907504 | 315,385 | 0 |
| 21 | 5 | The same | The same | 348440343 | 309,331 | 0 |

The longest gap in ms, as the worst of three strikes. Bold missed the aim.

| The owner | Aim | Run 15 | Run 16 | Run 20 | Run 21 |
|---|---|---|---|---|---|
| is killed | 1,000, no errors | 124, **silences** | 240 | 156 | 340 |
| is paused for 8 s, across closes | 1,000 | 781, silences | 766 | 426 | 845 |
| is cut off | 2,000 | 702, silences | 925 | 459 | 914 |
| cannot send | 2,000 | 717, silences | 714 | 465, 8 silences | 1,401 |
| cannot hear | 2,000 | 933 | 943 | 678 | 1,070 |
| has a frozen disk | 2,000 | 1,083 | 1,225 | 1,221 | 1,452 |
| has a disk capped at 10 operations a second | replaced in 2,000 | 663, **not replaced** | 1,876, **replaced late or not at all; 503s** | | |

Waking, healing and thawing caused no election. Run 15 saw five tokens late, but the ledgers' logs put them before the heal.

| Fault | Runs 15 and 16, unless said |
|---|---|
| No quorum | Nothing decided, and the time given back. Slowest error 2,971 and 2,821 ms |
| Power off on every ledger for 2 s, with and without witnesses | Every receipt survived. Gaps of 4.6 to 5.3 s |
| Empty, old and damaged disks, with and without witnesses | In all twelve cases nothing new was decided while the other copy was cut off, and nothing was lost. Every shard had an owner within 1.4 s of healing. One error in run 15 took **4,030 ms**. Three times in run 15, 8 s after healing, cutting off one ledger cost some shards their quorum; probably the repaired replica was still catching up |
| Two crash and one restarts (four and two, of five) | Owners again within 2 s of the restart |
| Owners killed and paused while the receiver was off, slow or losing replies | One booking a lot, and gaps up to 862 ms. 461 settlements came from more than one owner, always as the same bytes. 92 late deliveries were fenced out, and none was booked under a low token |
| 3% loss, 5% duplicates and 10% reordering, and a gateway killed | No version went back; gaps up to 273 ms; the checker's watchers were current again in 163 ms. The storms reported 1.8 s and **46 s**; the second is half the storm's length, so probably a watcher that stops reading on purpose |
| Clocks moved by 5 s and 1 h either way, and takeovers by wrong clocks | No early close; the latest was seen after 428 ms |
| A full disk | All three nodes named the cause, stopped, and rejoined; gap up to 752 ms |
| Restore (run 17) | 125 lots, each booked once; no version went back |
| `vouch` (run 18) | Nothing was decided for the 21 s before it. It refused while a silent node was not named, then took 2.5 s. No receipt was lost |
| A destroyed owner (run 18) | A gap of 375 ms and no error; healthy after its replacement joined |
| Saturation (run 19) | No election, no error, longest gap 144 ms. This is lighter than runs 3 and 12, where six JVMs shared three cores |

### What went wrong

**A slow disk is worse than a frozen one.** The owner keeps deciding a little, so it is not taken for stalled. In run 16
one ledger gave up its shards after about 3.3 s, one after 4.8 s and one pair never. Bidders got 1,902 `outcome_unknown`,
the slowest in 3,063 ms, and closes were up to 4.2 s late. Bids sent 3.2 s before a lot's end were refused as late. The
storm saw a gap of 5.3 s and 30,494 `overloaded`. In run 15, with no storm at that moment, bids waited up to 1.3 s.

**Run 15 had 9,962 requests with no answer in 5 s**, and waits of up to 21 s. The storm alone brought them back
with no fault: twice of two tries on those machines, and once of two on run 16's. During one, hundreds of sockets between the
client machine and the gateways were retransmitting in both directions, with up to 40 MB unacknowledged, while the gateways
had read nearly all their input. So the tunnels seem to have been dropping packets, though that does not clear the gateways. Runs 20 and 21
cut the watchers to 500 for that reason, and do not cancel run 15; run 20 still had eight silences.

**Six of the ten storms in runs 15 and 16 died** of "Too many open files", at a limit of 20,000: `gavel load` opened
sockets for waiting HTTP bids without a ceiling. So the outages, and many of run 15's other faults, had the checker's
load alone for some or all of the time. The six that finished in runs 15 to 21 found no violation.

Not covered on separate machines: restarts with millions of timers, a flooding client, TLS to clients, a real reboot (the
witness was deleted instead), torn disk blocks, and more than one run of each outage. Owners were killed at arbitrary
moments among about six closes a second, not at each step of a close.

## Again, after the fixes

Build f80a995, with the layout and timetable of runs 15 to 19 on another 24 virtual machines. Each was run once. The storms had
500 watchers, as in runs 20 and 21. **The checker found no violation, but two of the time limits were missed, and two storms failed.**

| Run | Repeats run | Replicas | Seed | Requests | Violations |
|---|---|---|---|---|---|
| 22 | 15 | 3 | 299363347 | 1,074,578 | 0 |
| 23 | 16 | 5 | 194419134 | 1,100,393 | 0 |
| 24 | 17 | 3 | 696474652 | 182,105 | 0 |
| 25 | 18 | 3 | 27684869 | 209,296 | 0 |
| 26 | 19 | 3 | 648461788 | 695,063 | 0 |

The checker's longest gap in ms. None of these faults gave it an error, and no request in these runs went 5 s without an answer.

| The owner | Aim | Run 22 | Run 23 |
|---|---|---|---|
| is killed | 1,000 | 196 | 297 |
| is killed while the receiver is off, slow or losing replies | 1,000 | 698 | 269 |
| is paused for 8 s, across closes | 1,000 | 881 | 833 |
| is paused for 4 s while replies are lost | 1,000 | **1,200** | 695 |
| is cut off | 2,000 | 794 | 798 |
| cannot send | 2,000 | 811 | 890 |
| cannot hear | 2,000 | 1,038 | 1,112 |
| has a frozen disk | 2,000 | 1,126 | 1,235 |
| has a disk capped at 10 operations a second | replaced in 2,000 | 756, replaced in 1.2 s | 781, replaced in 1.3 s |

Waking, healing and thawing moved none of the checker's shards. In run 23 a few others changed owner about a second after most
of them; every one looked up in the logs was a planned hand-over.

| Fault | Runs 22 and 23, unless said |
|---|---|
| No quorum, by a cut or by crashes | Nothing decided, the time given back, and all the checker's retries resolved. Its slowest error took 2,616 and 2,765 ms. The storms' took **5.1 and 5.5 s**, which includes stalls of 0.4 and 1.0 s in the tool |
| Power off on every ledger for 2 s, with and without witnesses | Every receipt survived. Gaps of 5.8 to 6.7 s |
| Empty, old and damaged disks, with and without witnesses | In all twelve cases nothing was decided while the other copy was cut off, and nothing was lost. Owners within 1.6 s of healing. 72 and 274 `no_quorum` answers took over 3 s, the slowest **4,041 and 3,280 ms** |
| Two crash and one restarts (four and two, of five) | Owners again within 2.1 and 3.1 s of the restart |
| The receiver off, slow or losing replies | One booking a lot. 464 settlements came from more than one owner, and 96 late deliveries were fenced out |
| Loss, duplicates and reordering, and a gateway killed | No version went back. The checker's watchers were current again in 118 and 239 ms, and the storms' in 2.2 and 3.0 s |
| Clocks moved by 5 s and 1 h either way | No lot closed early by its stamp, or over 24 ms early by the client's clock. The latest was seen after 455 ms |
| A full disk | All three nodes named the cause, stopped, and rejoined; gap up to 926 ms |
| Restore (run 24) | 125 lots, each booked once; no version went back |
| `vouch`, and a destroyed owner (run 25) | As in run 18. The destroyed owner cost 471 ms |
| Saturation (run 26) | No election, no error, longest gap 142 ms |

### What still went wrong

**The last storm of runs 22 and 23 never recovered.** No storm ran out of files, and eight of the ten answered every bid. The
other two ran through both power cuts and the six disk outages, and exited with 1: 536,477 and 660,647 of 933,380 requests had no
final answer, though no answer that came was wrong. In a sample of each trace, nothing is answered after the first 75 to 90 s,
not even in the two minutes after the last healing. Most attempts found no connection, and the rest lost theirs within seconds.
Workers left their sockets unread for up to 12 and 19 s. The checker, on the same machine and gateways, lost no connection in that time
and got 14,000 and 20,000 receipts after the last healing. So the bidders' worker seems to drown in its own retries. Whether
the cause is in `gavel load` or in the Java client was not established, and the later disk outages had no steady storm.

**Errors can take over 3 s when retries pile up.** All 346 of the checker's late ones came during those two storms. In one
outage of run 23, as the storm's bidders reconnected, the checker also got 25,347 `overloaded`, which is honest but is
neither of the two errors that the aim names.

**Bids sent in time were still refused as late in run 22.** After the first two slow disks, 48 requests sent 0.5 to 2.8 s before a
lot's end got `closed`. This time all were sent after the takeover. Every wait over 1.5 s after the first was on a stream, none over HTTP,
and a few streams stayed behind for seconds after the rest. That run's gateway machines had 14,357 TCP timeouts, against 2,130 in run 23,
where no such request was sent over 0.5 s early. So the tunnels are again the likely cause, and again that does not clear the gateways.
It also happened with no slow disk, by up to 1.9 s, after the restart that ended an outage. The promises leave this time out.

**One pause cost 1.2 s.** The logs put the takeover 1.08 s after the fault, and 5 s after another ledger had restarted.

**A repaired replica is slow to count.** Eight seconds after healing, cutting off one ledger cost some shards their quorum five times
of five in run 22, and three in run 23. Twelve seconds after the last healing, `gavel status` still showed repaired replicas behind; both
clusters were healthy when next asked, three minutes later.

What runs 15 to 21 did not cover is still not covered.

**Runs 20 to 26 are an easier test than run 15.** The storms' watchers were cut from 2,000 to 500 after run 15's silences,
with no fix to the system and no review of the change. That the silences did not recur therefore shows nothing about their
cause. Run 15 stands as a failure until the timetable passes with 2,000.

## With 2,000 watchers again

The timetables of runs 15 to 26 were lost, so they were rebuilt from this page, and are now in
[`testing/checker/drill`](../testing/checker/README.md#faults-on-separate-machines). Each phase has its aim in the code, and a program lists
the misses. They are stricter than the old ones in these ways:

- Storms have 2,000 watchers and run through every fault. The last long one lasts 210 s, where it was 140.
- An owner is struck 5 s after another ledger restarted, every time. Run 22 did that once, and missed.
- Restarts with 2 million timers are included, and `leading` and `outbid` notices and the receiver's balances are checked.
- Every machine writes down its CPU, retransmissions, drops and socket queues each second, and times the network with UDP
  probes. Run 15 could not say whose fault its silences were.

Mistakes of the checking, found in rehearsals on one machine:

- A gap begins at the last answer before a fault, so it was sometimes put in the phase before. It now counts 0.5 s in.
- At a quarter of the rate, `lost time is given back` raised six false alarms. It reads a gap from a silence of 300 ms, which
  12 to 30 bids a second in a sale leave by chance. Rehearsals now keep the checker's full rate.

### Run 27: the silences are the gateway's

Build 3b94033, `faults-3`, seven virtual machines laid out as in run 15, seed 599857527. **No violation in 2,435,756
requests**, and all six storms answered every bid. Four of the storms began 1 to 4 s after their first fault, so they are now
launched 6 s sooner. Faults from outside came 0.3 s before their phases, which has been corrected too.

| Missed | Figure |
|---|---|
| A paused owner, 1,000 ms | **1,141 and 1,233 ms**. New owners came after 0.6 to 0.9 s, and their first answers up to 0.5 s later |
| An error within 3 s | **4,767 silences** and an error after 3,977 ms, in one outage. The storms' slowest errors took **4,408 and 5,462 ms** |
| Watchers current again in 5 s | **35.9 s** in the storm whose gateway was killed, 16 s before that outage |
| A repaired replica counts 8 s after healing (our own aim) | After a damaged or empty disk, cutting off one ledger cost the quorum **three times of three** |

Kills, pauses, cuts and failing disks brought no silence. All 4,767 were HTTP requests, sent when there was no quorum and one
gateway held nearly every client, because the other had been killed 16 s before.

| In those 12 s | |
|---|---|
| That gateway's sockets | Up to 9,900, with 0.8 to 1.6 MB unread, and then about 1,000 connections a second dropped from a full accept queue |
| Its machine | 80 to 86% busy, with the gateway's one lane at about 70% of a core and the tunnel at 50% |
| The network | At most 14 segments a second resent by the gateway until those drops, none dropped by an interface, and probes at most 112 ms apart |
| The client's machine | 25 to 63% busy, and the checker at most 198 ms late |

So the gateway was slow to accept and read, and the tunnels were not losing packets. That differs from run 15, where sockets
were retransmitting and the gateways had read their input, so it does not explain run 15; but run 15's conditions, repeated,
no longer gave silences.

### Runs 28 to 30: no violation, and two misses in the measuring

Build efc11a8, on seven virtual machines laid out as in run 15. Each timetable was run once, unchanged. The storms now retry as
the bundled clients do, which is [a lighter load in an outage](#tests-that-were-changed-after-failing) than run 27's.

| Run | Timetable | Seed | Requests | Violations | Misses |
|---|---|---|---|---|---|
| 28 | `faults-3` | 394068538 | 2,282,703 | 0 | **1** |
| 29 | `restarts` | 390153932 | 416,352 | 0 | **1** |
| 30 | `saturation` | 151243031 | 704,441 | 0 | 0 |

Run 28's six storms sent another 4.1 million requests, with no violation and none unanswered. Nothing met a silence.

| Run 28, worst in ms | Aim | |
|---|---|---|
| Gap, an owner killed | 1,000 | 88; 314 while a clock was wrong |
| Gap, an owner paused | 1,000 | 389 |
| Gap, an owner cut off, unable to send, unable to hear | 2,000 | 370, 377, 579 |
| Gap, a frozen, slow or full disk | 2,000 | 1,038, 1,020, 388 |
| Slowest error, the checker's and the storms' | 3,000 | 2,117 and 2,107 |
| Gap, power off on every ledger for 2 s | | 4,067 |
| From healing to the first answer, after an old, damaged or empty disk | | 1,272 |
| Watchers current again, the checker's and the storm's | 5,000 | 144 and **8,282** |

A repaired replica counted 8 s after healing, five times of five. In run 29 the first answer came 2,207 ms after the restart with
2,000 timers and 2,144 ms with 2 million. No gap passed 63 ms in the 38 s after that, and the largest ledger took 1,099 MB. Run 30
kept the ledgers' cores full, with no election, no error and a longest gap of 145 ms.

**Run 28's miss spans an outage.** The storm's trace has three slow watchers that were not reading when their gateway was killed.
They seem to have resumed 2 to 3.5 s into the outage that came 16 s later, and could get no first state, since that needs a quorum. All three got
one 0.4 s after the healing. The trace does not name the watcher behind the figure, but that moment less 8,282 ms is where the
first of them would have resumed. The slowest of the 1,960 steady watchers was current 3.5 s after the kill, through 3% packet loss.
The limit is applied to a storm's worst figure, outage or not, so most runs will miss it until the time without a quorum is taken out.

**Run 29's miss is one `connection_lost`, 0.2 ms before the phase that allows it.** Each machine took its start from when a command
reached it, and one gateway's machine was 8 ms ahead of the client's, so it killed its gateway that much early.

Within the aims, but worse than one would like:

- With packet loss and one gateway dead, a bid waited 3.5 s, and one sent 993 ms before a lot's end was refused as late. The other
  gateway's machine was 72 to 90% busy. The restarted gateway had about 250 sockets 10 s later, against the other's 6,400.
- After both of run 29's restarts `ledger-1` won all 13 shards, and they were spread out again only a minute later.
- The checker dropped 65,495 of its own new bids in outages, at its ceiling of unanswered ones.
- Storms connected in about 5 s where the timetable allows 11, so each ended 4 to 7 s before its last phase did. The last waking
  of a paused owner, and the last lifting of a disk's cap, had no storm.

`faults-5`, `restore` and `vouch` were not run on this build.

### Runs 31 to 34: no violation, and needless elections while warming up

Build 679c434, on virtual machines laid out as in run 15. Each timetable was run once, unchanged. Run 33 had seven machines of its
own, while runs 32 and 34 went on. **Its miss is Gavel's, so the check stopped there: `vouch` and `faults-5` were not run.** They
last ran on f80a995, with the older timetables.

| Run | Timetable | Seed | Requests | Violations | Misses |
|---|---|---|---|---|---|
| 31 | `faults-3` | 370882371 | 2,261,286 | 0 | **3** |
| 32 | `restarts` | 872441241 | 414,832 | 0 | 0 |
| 33 | `saturation` | 389394517 | 711,758 | 0 | **1** |
| 34 | `restore` | 291290784 | 202,537 | 0 | 0 |

Run 31's six storms sent another 4,120,206 requests, with no violation and none unanswered.

| Worst in ms | Aim | |
|---|---|---|
| Gap, an owner killed | 1,000 | 174 |
| Gap, an owner paused | 1,000 | 461 |
| Gap, an owner cut off, unable to send, unable to hear | 2,000 | 433, 401, 604; 798 in the storm |
| Gap, a frozen, slow or full disk | 2,000 | 1,072, 1,155, 466 |
| Slowest error, the checker's and the storms' | 3,000 | 2,198 and 2,198 |
| Gap, power off on every ledger for 2 s | | 4,535 |
| From healing to the first answer, after an old, damaged or empty disk | | 1,263 |
| From the restart to the first answer, after two crashes | | 1,819 |
| First answer after a restart with 2,000 timers and 2 million | 5,000 | 3,049 and 3,586; a ledger took 1,083 MB |
| Watchers current again, the checker's and the storm's | 5,000 | 160 and **5,474** |
| A close seen early or late while a clock was wrong | 250, 2,000 | 29 and 39 |

**Run 33 had two needless failovers, of nine shards in all.** `ledger-1` lost five shards 7.3 s in, and `ledger-3` four at 8.6 s. There was no
error, and no election in the remaining 591 s; the longest gap was 667 ms, and a close was seen 1,304 ms late. The machines had not
stalled: no probe to a ledger's machine came over 79 ms after the last. Both ledgers were still warming up, 25 s after they started, and
each used about a third of a core. `ledger-2` was warm, used about half as much, and kept its shards. `ledger-1` was warm 17 s in, and `ledger-3`
gave up 45 s in, with "could not warm up". In run 30 all three were warm 3 s before the first bid. So the warm-up of an owner on a
saturated machine is the likely cause. These machines also lost a twentieth of their CPU time to their hosts.

**One of run 31's watchers was current 5.5 s after its gateway was killed**, under 3% packet loss and with a quorum. It was one of 979
steady ones that were cut off, and the next slowest took 3.9 s. The other gateway dropped no connection from its accept queue, and had at most
7 KB unread from the second after the kill. The watchers of `gavel load` dialled once and waited for TCP, where the bundled clients dial again
after 600 ms. So lost handshakes are the likely cause, but no packets were recorded.

**Two of run 31's cuts struck no owner.** `ledger-3` held all 13 shards from 166 s to 217 s, as shards
[stay put for 60 s](../docs/operations.md) after a failover. Its own full disk did not stop it within the 8 s, and the report does not count that as a
miss. So only one cut both ways and one full disk met an owner that then lost its shards.

**Run 31 bears out the cause given for run 28's miss.** Four slow watchers read again 0.2 to 6.7 s into the outage, found their gateway
gone, and were all current 2.0 s after the healing. The longest took 11,770 ms, of which 9,794 had no quorum.

Within the aims, but worse than one would like:

- Those first states came 2.0 s after the healing, where bids were answered after 0.24 s. In run 28 they took 0.4 s.
- Run 32's restarts took 0.8 and 1.4 s longer than run 29's, on other machines.
- With packet loss and one gateway dead, a bid waited 3.5 s, and one sent 1,271 ms before a lot's end was refused as late.
- The checker dropped 65,617 of its own new bids in outages.
- In run 34 the first answer came 13.2 s after the restore began; the gateways start at 10 s.

### Runs 35 to 40: no violation, and four faults of timing

Build f4e82c7, which holds a starved owner's warm-up. Each timetable was run once, unchanged, on three sets of machines laid out as in
run 15. The client had four cores in runs 36 to 39.

| Run | Timetable | Seed | Requests | Violations | Misses |
|---|---|---|---|---|---|
| 35 | `faults-3` | 850390321 | 2,312,340 | 0 | **5**, with two causes |
| 36 | `restarts` | 509488715 | 408,024 | 0 | 0 |
| 37 | `saturation` | 693649798 | 716,943 | 0 | **1** |
| 38 | `vouch` | 13585913 | 403,998 | 0 | 0 |
| 39 | `restore` | 856474028 | 187,193 | 0 | 0 |
| 40 | `faults-5` | 493961034 | 2,346,376 | 0 | **4**, with three causes |

The storms of runs 35 and 40 sent another 4,120,206 requests each, with no violation and none unanswered.

| Worst in ms | Aim | Three replicas | Five |
|---|---|---|---|
| Gap, an owner killed | 1,000 | 515 | 533 |
| Gap, an owner paused | 1,000 | 515 | **1,296** |
| Gap, an owner cut off, unable to send, unable to hear | 2,000 | 467, 453, 838 | 699, 609, 808 |
| Gap, a frozen, slow or full disk | 2,000 | 1,098, 1,128, 463 | 1,234, 1,432, 577 |
| A new owner after a cut, a frozen disk, a slow disk | 2,000 | 591, 1,015, 911 | 472, 1,116, **4,011** |
| Slowest error, the checker's and the storms' | 3,000 | 2,532 and 2,579 | 2,575 and 2,487 |
| Gap, power off on every ledger for 2 s | | 5,745 | 6,613 |
| From healing to the first answer, after an old, damaged or empty disk | | 1,938 | 1,881 |
| From the restart to the first answer, after a majority crashed | | 2,767 | 2,366 |
| First answer after a restart with 2,000 timers and 2 million | 5,000 | 3,732 and 4,178; a ledger took 1,065 MB | |
| A storm's watchers current again, after their gateway's death and after an outage | 5,000 | 3,687 and **7,148** | 2,004 and 2,163 |
| A close seen late while a clock was wrong; none was seen early | 2,000 | 178 | 142 |

**Run 37 had one needless failover, of four shards.** `ledger-3` lost them 20.1 s in, 38 s after it started. There was no error and no
later election; the longest gap was 555 ms. As in run 33, the first bid came 18 s after the ledgers started. None was warm, and all three gave
up warming after a minute. Each used 0.2 to 0.45 of a core, where its fair share was 0.4. No probe to that machine was over 75 ms after the last in those seconds.
The run was disturbed: a command that read the three ledgers' logs ran on their machines at that moment, and may have been the trigger.
Two more such commands in the warm-up caused no election. So the fix is not shown to work, and the run counts as a miss.

**In run 35, a busy gateway kept its watchers waiting for 7 s after an outage.** When the 10 s without a quorum ended, every shard had an
owner in 0.4 s and bids were answered. But five slow watchers, which had lost their connections in the outage, got their first state only
after 7,148 ms, all within 0.2 ms of each other. Watchers that had stayed connected lagged too: half of the new prices took 3 to 4 s to reach
a screen, and the slowest 8.0 s, where run 31's took 2.1 s. `gateway-1` had been killed 26 s before, so `gateway-2` held the storm's
watchers. It had 150 to 420 KB unread throughout, as the storm retried its failed bids, and the client had at most 70 KB. So it is Gavel's
miss. The likely cause is that answers go ahead of the sweep without limit.

**One of run 35's requests met 5 s of silence**, under packet loss. It went over HTTP during the 60 ms in which `gateway-1` was being killed. Its
copy, sent at the same moment through the other gateway, had a receipt in 46 ms, and the retry got the same one. So it very likely went to
the dying gateway, and the packet that closed the connection was lost. No server could answer it, but the aim allows no silence.

**Run 40 missed two aims of its owners.**

- With `ledger-1` and `ledger-2` paused, the gap was 1,296 ms, and 1,072 in the storm. The ledgers' logs agree: one shard had a new owner after 0.5 s, and
  twelve after 0.9 to 1.2 s. All five ledgers had restarted in the 21 s before, and none was warm yet. The cause is not known. The other pauses' gaps were 719 ms at most.
- With their disks capped, `ledger-2` gave up its shards after 0.8 s, but `ledger-1` kept its two for 4.0 s, and meanwhile its peers kept offering it three more.
  The docs allow 3 s on a quiet shard; whether these two were quiet was not recorded. No gap passed 1,432 ms.

Its third cause is the test's: one storm began 96 ms after its first fault was due. From 313 s on, the faults from outside came up to 0.5 s later than planned.
Run 40's connected watchers also lagged after the outage, by up to 9.4 s, which no aim catches.

Within the aims, but worse than one would like:

- Run 36's restarts took 3.7 and 4.2 s of the 5 allowed, where run 32's took 3.0 and 3.6, on other machines.
- With packet loss and one gateway dead, a bid sent 1,878 ms before a lot's end was refused as late.
- In run 38, `vouch` took 4.1 s. In run 39 the first answer came 13.6 s after the restore began.

## What covers each promise

A run's number is the newest that shows it, from [runs 43 to 49](#runs-43-to-49) if one does. Run 43 had five replicas, and the others three.

| Promise | From outside | Elsewhere | Not covered |
|---|---|---|---|
| 1. Receipts survive, retries repeat, a reused key is refused | 43, 46, 47 | `RECEIPT_KEPT`, `SAME_ANSWER`, the model | Retrying a key days later |
| 2. Only forward, and fresh first states | 43, 46 | `FORWARD_ONLY`, `FRESH_READ`, `StreamOrderTest`, the browser | |
| 3. One close, and no bid after it | 43, 46 | `ONE_CLOSE` | |
| 4. One settlement, fenced | 43, 46, 47 | `ONE_SETTLEMENT`, `LoadIT` | |
| 5. An honest error within 3 s | 43, 46 | `HONEST_REFUSAL` | The time, beside a crowd that retries without bound |
| 6. Right answers; old, empty and damaged disks catch up first | 43, 46 | The model, the simulator, `RepairTest`, `NodeWitnessTest` | A real reboot: the witness is deleted instead |

| Fault or claim | From outside | Elsewhere | Not covered |
|---|---|---|---|
| An owner is killed, paused, cut off, or its disk stalls; no second election | 43, 46 | `gavel load --fault`, `NO_ERROR`, `SlowDiskTest` | Such times with 300,000 watchers; the 1.3 s for an idle node's slow disk, which is held only to 2 s |
| No quorum: no close, retries resolve, time is given back | 43, 46 | `TIME_GIVEN_BACK`, `GapsTest` | Telling a planned hand-over from a failover, hence run 47's alarm |
| Power loss on every replica | 43, 46 | The simulator, `SegmentLogTest` | Torn blocks on a real disk |
| Two crash and one restarts | 43, 46 | `--fault two-crash` | |
| The owner dies at each step of a close; the receiver fails | 43, 46, at arbitrary moments | The simulator kills at bookings and answers; `kill-owner-settling` | A list of the steps, each struck; death within one task |
| A restart with 2 million timers and a backlog | 47 | `--fault restart` | A limit on bids' speed in the backlog: it is reported, and the gap is held to 1 s only from 8 s on |
| Updates late, twice and out of order; a gateway dies | 43, 46; 44, **missed** with twice the clients | The simulator, the browser | The bundled clients under packet loss. No aim limits the lag of a watcher that stays connected |
| Clocks jump | 43, 46 | `TRUE_TIME`, `ShardClockTest` | Most clocks wrong the same way, on real machines |
| Saturated CPUs | 45 | `ElectionTimeoutTest`, `LoopLagTest`, `CpuContentionTest` | Saturated gateways; a container's CPU quota |
| A full or failing disk stops the node | 43, 46, full only | | A disk that returns I/O errors. The stop is read from the logs, and no aim requires it |
| `stale` notices | 43, 46 | | |
| Prompt refusals under overload | | `BacklogTest`, `GatewayTest` | Any timetable past capacity |
| A flooding client | | `LoadIT`: no errors for others. `BiddingTest`: the cap on keys | That others are not slowed |
| Vouching; a destroyed machine | 48; 38 | `RepairTest` | Five replicas; a machine's replacement on the newest build |
| Restore: tokens and versions jump, one booking | 49, on one machine; 39 | `ReconciliationTest` | Five replicas; separate machines on the newest build |
| A bid is stamped within 20 ms of its reading; no replacement when all disks are slow | | `TRUE_TIME`, `SlowDiskTest` | On real machines |

No run has TLS to clients. What the promises assume, such as honest syncs and one process for each name, is not checked.

## Tests that were changed after failing

A test that has failed may only be replaced by one as strict. These changes were read for that, from the tests, the clients and the
load tool, without the server's code.

| Change | As strict? |
|---|---|
| The bundled clients retry one bid at a time (98c9fbf, f99ef94) | Yes. It is a fix to the product. Its tests went from four at a time to exactly one, and the load tool's now checks the order too |
| `gavel load` retries that way (6c80269, f99ef94) | **No**, see below. Its verdicts are stricter: `overtaken` counts as an error, and an answer to no request fails the run |
| Three workers for a long run's bidders (f6f95fe) | Yes. The bids and limits are the same, and less of the tool's own lateness is in the figures |
| A slow watcher does not pause while it is recovering (2c4ad05) | Nearly. It skips its pause, where it could put it off. Such a pause would add half the storm's length, as in run 27, so this does not cure run 28's miss |
| The simulator sends up to four steps of an import at once (ec56e17) | Yes. One at a time is still drawn, and reordering is new. Old seeds now give other runs |
| A browser test waits 500 ms before its first tap (13cf89d) | Yes, and it names the amount. But the guard that it now avoids, a confirmation for a tap within 400 ms, has no test |
| `CommandRoutingTest`: `no_quorum` after 1.9 to 2.1 s, not 2.2 to 2.4 | Yes. The window is as narrow, and a new test covers an owner that takes over late |
| `SyncRaceTest`, `PacerTest`, `SlowDiskTest`, `KeyspacesOnRocksTest` | Yes. The first is stricter, and the others keep their assertions |
| `ElectionTimeoutTest`: the election timeout's ceiling is 525 ms, not 700 | Yes, as a unit test. But the higher ceiling was [measured to help](saturation.md#the-adaptive-timeout-stays), and run 30 is lighter than runs 3 and 12, which no page here repeats with 525 |
| `SimDatabase` has `load` and `inBackground` | **No**. A snapshot's chunks are durable at once, where a crash could take back ordinary writes, and background work runs inline. No seed can lose part of a load, or interleave a background read with the loop. Undoing chunks before the last in a crash, and running the work later, would restore it |

**At efc11a8, nothing tested a crowd that retries without bound through an outage.** The old tool did by accident, and other people's clients
may. A storm's retries are now at most one for each bidder. `--fault flood` is one client with new keys and a quorum, and CI does
not run it. The checker retries each bid on its own, but stops at 8,000 unanswered. `experiments/unbounded-retries` asserts nothing.
An option in `gavel load` for the old policy would restore the test, with `bench/outages` failing unless a bystander gets every
error within 3 s, and answers again after each outage.

That experiment's patch was run once on efc11a8, on six cores of one machine, through three outages (seed 966594284). The storm drew
2.0 million errors in about 40 s without a quorum, where run 28's longest drew 0.8 million in about 100 s. It recovered, with nothing
unanswered and no violation. The bystander's slowest error took 2,048 ms, and its slowest answer after an outage 742 ms. So the
gateways bear it today.

### The next changes

Read in the same way, at 679c434. Of the tests below, only the drill was run for this.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| A storm's watchers get 5 s of time with a quorum (1908e0b) | Yes. A first state needs a quorum, so no correct system could pass, as run 31's recoveries show | Yes. Only the timetable's outages are taken out, and recovering from them counts. Merged rows can only overstate, and an unfinished or unrecorded recovery is a miss. It failed run 31 |
| A slow watcher puts off a pause that falls in a recovery (2c4ad05, 1908e0b) | Yes. Its own pause was charged to the gateways | Yes, now that it takes the whole pause afterwards |
| Machines follow the client's clock (1908e0b) | Yes. Run 29's gateway was killed before its phase | Yes. No phase is wider, and a restart can only be later. Faults from outside are not paced |
| Storms begin at a set time (1908e0b) | They ended early | Stricter: the same rate and length now reach the last phase, and ending early is a miss |
| The simulator's database (c2fb1a8) | Too kind | Stricter, with two more planted bugs. A third, a cursor closed ahead of a waiting read, is [not caught](cluster-simulator.md#snapshots-that-a-crash-can-cut-short). Whether it matches the real one was not checked |
| `--unbounded-retries` and `flood` in `LoadIT` (31c4398) | There was none | **In part.** The policy is back, and answers are checked more closely. But it sends 2,000 requests a second through two outages of 5 s, where the old storm sent 6,667 through six of 13 s. Nothing holds errors to 3 s beside it: the bystander retries for two minutes, and `bench/outages` asserts nothing |
| A tap within 400 ms (3d09fb6) | There was none | Yes. It tries 399 and 400 ms, and checks what was sent |

### The changes after run 31

Read in the same way, at f4e82c7.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `gavel load` dials again beside a slow reconnection (123f440) | Yes. The manual said that it leaves a gateway as the bundled clients do, and both already dialled again after 600 ms. That this caused run 31's miss is still unproven | Yes, for the bundled clients. It has their head start and back-off, and a recovery is still timed from the first loss, against 5 s. Run 35's slowest of 987 took 3.7 s. The storm no longer stands for a client that dials once and waits for TCP |
| A ledger that outlasts its full disk is killed (dc0bd3d) | Yes. Its cuts could strike only followers, whatever the server did. It reported that as a miss, so it never passed wrongly | Yes in its aims: no limit or phase changed, a stuck owner shows as a gap long before the kill at 7.5 s, and a cut that strikes no owner is still a miss. But a ledger that outlasts a full disk no longer has to carry on afterwards, and neither version requires that one stops. In runs 35 and 40 all nine had stopped by themselves, so the kill has yet to be used |

## After the sweep's share, the longer failover and the ended warm-up

Build d3ce1b1. Only `faults-3` (run 41, seed 621446905) and `saturation` (run 42, seed 438141974) were repeated, once each. **There was no violation in
their 2,785,179 requests, and both missed aims.** The gaps were within theirs: 319 ms for a kill, 484 for a pause, 616 for a cut and 1,070 for a disk.

| Missed | Figure |
|---|---|
| Watchers current in 5 s after a gateway's death, under 3% loss | 8,774 ms for the checker's, and up to 5,982 for the storm's |
| An error within 3 s | 3,012 ms, in the outage that followed. 1,960 watchers also lost their connections in it |
| No lost connection | Three requests, in an outage with an old disk. The cause was not found |
| No election under saturation | One failover, 571 s in, with a gap of 667 ms. The warm-ups had ended at the start, so this has another cause, which was not found |
| A storm's lead-in | One storm began after its first fault |

The first two came while one two-core gateway held every client. Its machine was full and throttled, the JVM got 0.6 of a core, and 300 to 580 KB lay
unread. Before the fault, that machine sent 19,000 to 21,000 packets a second where the previous run's sent 27,000 to 33,000 for as much CPU, so it may
simply have been slower. But the sweep now takes a ninth of a full lane, and bids are held for 2 s longer at the start of an outage. Either could have
contributed, and one run cannot tell. What those changes were for did not recur: watchers were current about 1 s after the healing.

The two routing tests whose set-up moved from 2 to 4 s were found as strict in what they assert, except that nothing pinned the new
threshold. They now use the literal figure. The five-replica misses of the run before were not worked on.

## Runs 43 to 49

**None of the six promises was broken in 8,516,787 requests, and the last `faults-3` met every aim. But the set is not clean.** Run 44 missed two aims,
two storms began late, the checker raised one false alarm, and run 48 could not be finished.

Each timetable ran at most once on a build, unchanged, on two sets of virtual machines laid out as in run 15. The client had four cores in
runs 45, 47 and 48. Build 3e78d70 differs from faaef59 in two ways: a gateway dials again beside an unanswered redial to a ledger, and
`gavel load` starts sooner. `faults-5` and `saturation` have not run on it.

| Run | Timetable | Build | Seed | Requests | Violations | Misses |
|---|---|---|---|---|---|---|
| 43 | `faults-5` | faaef59 | 702496067 | 2,294,531 | 0 | **1**, the test's own |
| 44 | `faults-3` | faaef59 | 699216063 | 2,194,965 | 0 | **17**: 16 from one event, and the test's own |
| 45 | `saturation` | faaef59 | 759948055 | 716,527 | 0 | 0 |
| 46 | `faults-3` | 3e78d70 | 159060823 | 2,197,147 | 0 | 0 |
| 47 | `restarts` | 3e78d70 | 692742517 | 427,567 | **1 reported**, a false alarm | No other |
| 48 | `vouch`, **in part** | 3e78d70 | 359692371 | 415,422 | 0 | 0 |
| 49 | `restore`, **on one machine** | 3e78d70 | 784664310 | 270,628 | 0 | 0 |

The storms of runs 43, 44 and 46 sent another 4,120,206 requests each, with no violation and none unanswered.

| Worst in ms | Aim | Run 43, five replicas | Run 44 | Run 46 |
|---|---|---|---|---|
| Gap, an owner killed | 1,000 | 703 | 327 | 374 |
| Gap, an owner paused | 1,000 | 811 | 578 | 697 |
| Gap, an owner cut off, unable to send, unable to hear | 2,000 | 842, 626, 842 | 465, 505, 650 | 460, 456, 677 |
| Gap, a frozen, slow or full disk | 2,000 | 1,238, 1,529, 1,123 | 1,114, 1,167, 522 | 1,186, 1,050, 475 |
| A storm's gap, over all the cuts and disks | 2,000 | 1,624 | 1,077 | 1,151 |
| A new owner after a cut, a frozen disk, a slow disk | 2,000 | 546, 1,122, 1,766 | 395, 1,003, 1,053 | 450, 1,063, 927 |
| Slowest error, the checker's and the storms' | 3,000 | 2,771 and 2,962 | 2,641 and 2,520 | 2,582 and 2,582 |
| Watchers current again, the checker's and the storms' | 5,000 | 1,814 and 4,706 | 238 and **7,917** | 3,247 and 3,046 |
| Requests that met 5 s of silence (a count) | 0 | 0 | **53** | 0 |
| A close seen late while a clock was wrong | 2,000 | 246 | 358 | 194 |
| Gap, power off on every ledger for 2 s | | 7,324 | 6,054 | 7,185 |
| From healing to the first answer | | 1,476 | 1,078 | 717 |
| From the restart to the first answer, after a majority crashed | | 3,200 | 2,726 | 1,735 |

| Run | Figures |
|---|---|
| 45 | No election and no error in ten minutes of saturation. The longest gap was 354 ms |
| 47 | First answers 3,130 ms after a restart with 2,000 timers and 4,193 with 2 million, against 5,000. That is 1.34 times as long, against 1.5. A ledger took 1,090 MB, against 1,500 |
| 48 | Nothing was decided before `vouch`, which refused while a silent node was not named. The first answer came 3,284 ms after it was run, and the slowest error took 2,060 ms |
| 49 | 225 lots, each booked once. The first answer came 15.3 s after the restore began, with every process on four cores of a busy machine |

### What went wrong in them

**In run 44, the surviving gateway took 7.9 s to absorb two storms' clients.** The third storm's bids ended at 303 s, but it stayed connected until about
335 s, probably for a slow watcher that was 84 s behind, where those of runs 41 and 43 were 52. So when `gateway-1` was killed at 321 s, under 3% loss,
about 2,000 watchers moved instead of 1,000, and the bidders' connections with them.

| In the next 8 s | |
|---|---|
| `gateway-2`'s sockets | From 6,575 to 14,807, with up to 1.3 MB unread and 3,601 drops from a full accept queue |
| Its machine | At most 0.3 of a core idle. The JVM got 0.5 to 0.6 of a core, and the tunnel as much |
| The client's machine | Up to 92% busy. The load tool stalled for up to 1.4 s, and the checker for 215 ms |
| The effect | Watchers current after up to 7,917 ms, 53 silences, and a bid sent 3.6 s before a lot's end refused as late |

That is more load than the timetable intends, but it counts as a miss. Neither change in 3e78d70 addresses it, and in run 46 no watcher of the third storm was
cut off. **So run 46 does not cancel run 44**: a two-core gateway that inherits that many clients at once misses the 5 s.

**In runs 43 and 44 the fifth storm began late**, 0.7 and 1.0 s after its first fault was due. The load tool sets up while the cluster recovers from an outage.
In run 46 it began 3 s ahead.

**Run 47's violation of `lost time is given back` is the checker's mistake.** A sale was silent for 342 ms while its token rose from 3 to 4, and a lot due
1 s after the silence began got no extra time. The record puts that sale on shard 2. The ledgers' logs have that shard `handing over` to `ledger-2` 13 ms into
the silence, and `ledger-2` owning it with token 4 after another 92 ms. The [rules](../docs/rules.md#gaps) give nothing back for a planned hand-over, and the
lot's end followed its soft close exactly. The judge sees only the API, where a hand-over and a failover look alike. It has not been changed, so the run's
report still fails. The cure is to give it the planned hand-overs that the drill already reads from the logs.

**Run 48's destroyed machine was never replaced**, because the platform refused a new one for lack of machine time. The run ended on two ledgers,
and was judged without the last wait for a healthy cluster. The destroyed ledger seems to have owned nothing, since no shard moved. So the run
shows vouching, but neither a destroyed owner nor a replacement. For the same reason `restore` ran on one machine.

Within the aims, but worse than one would like:

- Run 43 had little to spare on errors (38 ms), on a slow disk (234 ms) and on watchers (294 ms).
- Three times in run 43, the storm's prices took up to 17.4 s to reach screens, where the planned outage lasted 13 s. The delay began when `ledger-1` and `ledger-2` were cut off,
  8 s after `ledger-3` and `ledger-4` had rejoined with bad disks. Probably those two did not yet count toward that shard's quorum. The checker's own sales kept deciding, and
  no aim holds a storm to one phase's gap. `gavel status` still showed both as behind 12 s after the last healing.
- With packet loss and one gateway dead, bids sent 1,214 ms (run 43) and 1,032 ms (run 46) before a lot's end were refused as late.

### The test's changes before them

No limit, aim, timing, load or seed changed. The first two have unit tests in `testing/checker/tests/test_net.py`.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| An HTTP request that has heard nothing for 3 s sends keep-alive probes (e145121) | Yes. A killed gateway's machine sends one reset, and no server can answer if that is lost. This is the likely cause of run 35's silence, and the unit test reproduces it | Yes. A live gateway's machine acknowledges the probes, so its silence stands. Run 44 reported 53 |
| The HTTP pool drops a connection 70 s after its last request (02b1680) | Yes. A request could cross the gateway's documented close at 75 s. That this caused run 41's three lost connections is **not shown**: the fall of 300 sockets at that moment comes 5 s into the other outages too. None recurred in runs 43, 44 and 46 | Yes. A request lost on any connection that is used is still reported, and the pool never repeats one |
| A long `gavel load` skips a garbage collection before it starts (3e78d70) | It began late in runs 40, 41, 43 and 44 | Yes, judged by its effects and not its code. Run 46's storms had the same watchers, requests and lengths, and each now covered its first fault. A collection that falls in the run instead can only worsen the figures; the tool's longest stall was 106 ms |

## After a bid's path was rewritten

Flat records, unlogged retries, the fast parsers, the event log and joined streams all came in one day. Scripts that were written apart from them, though after reading them,
then checked builds 10f295ef and 094821c4. **No receipt was lost and no retry differed. One bug was fixed in the stream, and gateways that have just started miss an aim that 0.4.0 met.** Everything ran on four cores of a busy machine, so no time here is a measurement.

### Retries

Six bidders bid on 25 lots, on streams and over HTTP. Requests were cut at random bytes, fragmented, chunked, pipelined and escaped. Ids had up to 128 characters, and keys had
quotes, control characters, 255 euro signs or a shared hash. Three in ten requests repeated a key, a fifth of those with another body. At the end every key was retried, and the histories,
the sales' feeds and each bidder's list were compared with the answers. Then bids were struck and carried over, and every key was retried again.

| Start | Faults, under bids | Seed | Retries | Snapshots installed |
|---|---|---|---|---|
| 10f295ef | Kill, empty disk | 632116542 | 60,625 | 0 |
| 10f295ef | Pauses, stops, kills of all, empty disks, a gateway, a vouch, a backup restored | 406077657 | 400,410 | 55 |
| 10f295ef with a cache of 24 kB and a log of 256 KiB | Pauses, kills, an empty disk, a restore from the archive | 690116600 | 112,618 | 31 |
| 81aba7a0, killed and opened by 10f295ef | Kills, of one and of all | 141432954 | 120,190 | 0 |
| 0.4.0, rolled to 10f295ef | Kills, an empty disk, a backup restored | 445740462 | 248,302 | 32 |
| 0.4.0, rolled to 094821c4 | Kills, an empty disk, a vouch | 692129591 | 153,838 | 20 |

One bidder reached 76,843 keys, well past the 32,768 that the index holds. Answers from after the start of a backup, or from the 6 s before the archive's loss, were not held to their bytes.
The fifth run's comparison of histories stopped part way, when the script met the 413 that a lot with 25,000 events gives for `GET L/bids`. A seventh run was starved by a drill on the same cores, and never finished its roll.

Another script sent about 140 odd or malformed bids to 0.4.0 and to 094821c4. Every status and code was the same, and only the wording of five unrecorded errors differed.

### The stream

Eight clients, half of them on TLS and two of them slow, joined again and again with random lots, versions and tokens, and sent floods of `read`, while owners were killed and paused.
All 15,904 states had the history's price, and each standing its leader. No version went back, and the invoices matched. In an earlier try, with three clusters on the four cores, seven clients were cut off, at least two by a gateway that had lost its lease.

**The bug.** A stream that followed a missing lot, and then also watched it, got `no_such_lot`, but the watch was neither ended nor parked. No later `join` that still followed the lot could start it again.
`StreamJoinTest` now has the case.

### The older checks

A recorded evening of four sales, on five replicas with six faults, had 28,717 bids and one alarm, which was its judge's. It expects a paddle that a provisional hammer names to enter that bidder's list at once, and the rules now wait for the confirmation.

**`process-faults-3` (seed 482977231) failed with 230 misses, and does not count as a pass.** Running it on four cores beside another cluster was a mistake: nodes waited 400 ms for a core, and two storms left 275,012 bids unanswered.
Its 1,489,350 requests broke neither check of receipts or retries, and the storms' own checker found nothing. It reported these violations:

| Reported | What the record shows |
|---|---|
| 972 lots not closed, 166 closes never shown, 962 states and 9 bookings not in the history | So much time was given back that the record ended with lots still open. The nine were booked while it was being collected |
| 620 decisions without a quorum | All came in three bursts, within 2.5 s of a phase's start. In the burst that was traced, the two sound ledgers elected each other before the damaged one had read its disk, so the cut between them was late |
| 6 ends moved 1.0 to 3.9 s further than an outage explains | [Since reproduced](bugs/gap-reaches-back.md), as a mistake of the judge's |

It still has to be run on enough cores. Three shorter drills then had the four cores to themselves:

| Drill | Build | Requests | Misses |
|---|---|---|---|
| `vouch-after-kills` | 094821c4 | 314,724 | 0 |
| `close-owner-frozen` | 094821c4 | 11,229 | 0 |
| `close-gateways-killed` | 094821c4 | 101,141 | **3**: 639 silences, an error after 5,082 ms, and 12 violations of `outages are given back whole` |
| The same, for comparison | 0.4.0 | 101,997 | 0 |
| The same, straight after that | 094821c4 | 104,707 | **2**: 29 silences, and an error after 4,877 ms |

**A gateway that has just started no longer keeps up with the crowd that awaits it.** In the last pair, the first answer came 1.8 s sooner than with 0.4.0, but the longest wait was 13.6 s against 9.6.
The likely cause is that it [no longer rehearses](warm-up.md) before it listens. That was not shown. [The cause was found later](warm-up.md#a-crowd-met-the-interpreter), and is mended. The violations, by 262 ms, follow from the silences: the judge takes a gateway for shut while any bid sent to it
goes unanswered, and this one was deciding others.

### Changed tests, read by someone else

| Change | As strict? |
|---|---|
| `WatermarksTest`: the marker replaces stalls that lanes shared, and a held bid names its sale | Yes, by reading. The same dates are required, now with the sale, and slow turns and an owner of 0.4.0 are new cases. As before, nothing there tests the gateway's wiring of the marker |
| `BusyLaneTest`: its fixture's ping is as long as a bid | Yes, by reading. No assertion changed, and short pings have their own test |
| `CostTest`: new counts of writes | Yes, by reading. They are still exact, and the storm's case counts the rows that are put off too |
| `RepairTest`: bytes in place of rows | Yes. It requires 360,000 bytes, and the whole snapshot has about 484,000 |
| `CatchingUpTest`: a longer sale | Yes. Its first test fails on all three seeds if the log is not kept for a snapshot's receiver |
| `HeldShardTest`: a lot that is not booked | Yes. It fails if the close is told, and a delivered close is meant to stand |
| `ArchiveTest`: the vouch loses the sale's owner | Yes. It still requires that the archive shut that owner out. With no fence written it fails, though earlier, when staff resume |

## After pulses, long reads and lapsed leases

A separate check ran 47061516 on prepared servers. Two or three clusters shared four cores of a busy machine, so the runs judge answers and say little of speed.

| Run | Replicas | Seed | Size | Faults | Violations |
|---|---|---|---|---|---|
| A recorded evening of four sales | 3 | 469526 | 11,838 bids, 192 lots | 13 | 0 |
| The same | 5 | 968754 | 11,471 bids, 96 lots | 11 | 0 |
| Overlapping random faults | 3 | 131508 | 7,350 requests, 82 lots | 11 | **16** |
| The same | 5 | 905887 | 5,445 requests, 70 lots | 17 | **11** |
| `bench/upgrade` from 0.4.0 | 3 | 8743068 | 82,000 bids | 6 restarts | 0 |
| Quiet shards | 3 | | 192 bids, 10,106 reads, 48 closes | 8 | 0 |
| Long pages | 3 | | 2,945 bids, 507 whole lists, exports and histories | 7, and 8 strikes | 0 |
| Guests that are cut off | 3, in two cells | | 102 bids | 5 | 0 |

- **Both runs of random faults failed.** They shared the cores with the upgrade, and nodes waited up to 2.5 s for one. All 27 violations were of time limits: late errors, requests with no answer,
  and nine lots that went over 3 s without being marked stale. Starvation is the likely cause, so they were [repeated on free cores](#the-same-checks-on-free-cores). Each run sold only eight lots.
- **Quiet shards.** After 7 s with no bid, an owner was killed, frozen, cut one way, or left with one gateway. A bid and reads were sent at once, with lots due within 0.35 s. No read was stale, and no token had two owners.
  Bids were decided 0.23 to 0.51 s after the fault, but 1.53 s after the freeze, as [crowded nodes](../docs/consensus.md#failover) may take. Owners that returned on an empty or old disk, beside a replica that lagged,
  decided nothing until the third woke. One bid got `closed`, in a shard that the killed node had not owned. It was read 79 ms before its end, which is inside promise 7's margin.
- **Long pages.** Each fault came within about 30 ms of a strike, in a sale of 3,000 lots. Every list had each lot once, every history had all earlier receipts, and each was a prefix of the final one.
- **Guests.** Packets were dropped from 0.3 to 3.2 s before an end, while the Java client and the JavaScript one, with and without a stream, began at the guests. Every bid got a receipt, within 2.2 s.
  In the four full cuts, `reconnect` came after 1.4 to 1.7 s, and the lots ended after 3.5 to 3.7 s. The third such cut in a minute left the guests on probation, which ended the first run.

Three mistakes were the check's own. The first round of all these runs started an older build that lay in the scratch folder, and is not counted. It did serve as a control: its guests said nothing until a cut had ended.
One more cut, and its nine bids, came 2 s after the lots had ended. And the bids of the first upgrade ended before the upgrade did.

### Two bids that were written in time and got `closed`

Two earlier drills each had one. Their records show that both lay unread at a gateway, for less than the 0.5 s that is [given back](../docs/promises.md#bids-at-the-end-of-a-lot).

| Written | Read, by `received_at` | The gateway's other bids |
|---|---|---|
| 105 ms before the end | 21 ms after it | None was answered, nor any ping, from 98 ms before the end until 26 ms after |
| 132 ms before | 2 ms after | Those that were sent about then took 0.2 to 0.4 s to answer |

### Changed checks, read by someone else

| Change | As strict? |
|---|---|
| `lost_time.py` lets [a gap reach back](bugs/gap-reaches-back.md) to a waiting bid | The judge was wrong: promise 7 needs this, and the architecture of 0.4.0 already said so. But the allowance had no bound, so one bid that lay 8 s in a frozen gateway excused 8 s too much. It now stops at 3 s, and the record that had shown the mistake still passes |
| `leases/refusing.txt` | Yes. The lease goes 2.2 s sooner, gaps are logged until after the lane is told, and the entry that ends the lease still comes 2.2 s later. The 5.3 s of patience follow an earlier refusal |
| `leases/guest.txt` | Yes. It gains one warning, and no decision changes. That warning blames a refusal from before the lane was a guest |

### The same checks on free cores

These ran on 7b5b777c, each cluster with five to eight cores of its own.

| Run | Seeds | Size | Alarms |
|---|---|---|---|
| Overlapping random faults | 131508, 905887 | 31,683 requests, 37 faults | One of time given back, and none of a time limit |
| The record against the promises | 230321 three times, 160365, 782674, 532079 | 160,772 bids, 75 faults | Two of a wrong cut, and 293 of a close within 2 s of a 503. Two of the six runs had none |
| A quiet shard's owner is frozen, twice | | 48 bids, 1,374 reads | None. Bids were decided in 0.33 to 0.41 s |

- **Time given back.** The lot's shard had an owner, and its end had been moved to 2 s after that election. Nobody bid. The requests that failed were creating a sale, which was later placed in that shard, and the checker counted them as bids.
- **The cuts.** A maximum was cut to the price of 1,000 where 1,024 would have fitted the limit, and to 1,334 where 1,351 would. Both are under the ask, so [the rules](../docs/rules.md#maximums-left-earlier) give the price. The checker lacks that clause.
- **The closes.** In the four cases that were read, a bidder stayed on one gateway, which answered with 503 at once, as one without a lease does. Each bid was then decided on its merits, and not refused as `closed`.
  The checker predates leases, and expects every 503 to move the end. The other 289 were not read.
- **The starved run's unanswered bids** had been sent in the last half second of a stream that its gateway then closed, and their retries were decided. That fits close code 1012, but the record has no codes.
