# Checking 0.7.0 from outside

**Problem.** The [last check](checking-0.6.0.md) ran on full cores, so it judged answers far better than times, and left 59 timely bids that lost with no cause. Broadcasters had met [few faults](checking-broadcasters.md), and disks, power and clocks had not been struck on real processes since 0.3.0.
A separately run test, which wrote none of the product, extended [the outside checker](../testing/checker/README.md#the-suite-for-one-machine) and ran it on eight cores of its own.

**Result.** No receipt was lost, no bid doubled, no version went back, and no lot closed or settled twice. Each of the checker's timely bids that lost has a cause that the manual names. Errors took over 3 s only at a frozen gateway, or while the clients themselves stalled.
It found [one slowness](#a-few-pages-took-10-s-to-leave-a-dead-zone), which is mended, and [one short grace](#an-outage-in-two-parts-has-less-grace), which is not.

## What is promised

| Promise | Checked by |
|---|---|
| 1. A receipt survives the loss of a minority. A retry gets the same bytes, and another amount is refused | Each answer against the history, after the faults |
| 2. Prices and versions only move forward, and a read or a first state is fresh | Every message on every stream, and each read against all that any client had seen |
| 3. One close, with no bid after it. A stale owner decides nothing | The histories, and the client's clock |
| 4. One settlement, which finishes, under a fencing token | The books, the invoices, and every delivery on the wire |
| 5. Without a quorum, an error within 3 s, which is `no_quorum` only if nothing was logged | Each error's time, and the histories |
| 6. A fault costs time and never a right answer. A bad disk catches up first | A replay of each lot by the rules, against all that pages showed |
| 7. A bid that a working gateway or broadcaster read 100 ms early counts, as does a pause. Lost time is given back | A ping behind each bid, the ends, and [the traces](#tracing) |
| Everyone sees one price and one clock, and an old price is marked | What each page held twice a second; a crowd's news of pauses |
| A page hears that it leads, is outbid or has won. A broadcaster takes the bids that it invites | Notices and standings against the replay |
| Beside a dead ledger another may reboot, even on an old disk, and bids resume in 10 s unaided | `suite-absence`, `suite-leave` |
| Reboots, drains and new certificates cause no error and move no end | `suite-upkeep` |

The manual's other promises, of the saleroom's rules, imports, tokens and limits, were not checked here. Nor were regions, cells, past sales and [the upgrade](upgrading-to-0.7.0.md), which other tests took.

## The runs

Requests are the checker's, with retries. The storm's are `gavel load`'s, which has its own checker. "Held" means no violation in either, and no missed aim unless one is named. Every run that was judged is listed, but for [the planted one](#planted-violations). The servers did not change after `4e46dc1a`.

| Commit | Run | Faults | Requests, and the storm's | Verdict |
|---|---|---|---|---|
| `60963252` | `broadcast-faults` | Five sicknesses of broadcasters, kills and freezes of every role | 82,547 | Held |
| | `close-owner-frozen` | The owner stalls across the end | 10,560 | Held |
| | `suite-absence-3` | One dead; reboots on its own and an old disk; both frozen | 121,800; 19,600 | Held |
| | `suite-hardware-3` | Nine frozen, slow and full disks, six clock jumps, two kills | 48,047; 34,000 | Held. One gap of 1.17 s after a kill, on cores that were 90% busy |
| | `suite-owners-5` | Kills, freezes and nine cuts of two ledgers; two zones | 70,117; 35,400 | Answers held, but for two missing notices. 30 misses, from [overlapping kills](#the-rigs-own-mistakes) and the dialler |
| | `suite-upkeep-3`, twice | Certificates, eight reboots, a drain | 82,872; 27,800 | Answers held. The first had a wrong timetable. The second had no error or moved end, but two elections while the last ledger was still starting, two early looks at the status, and no verdict from its storm |
| | `suite-crowd`, twice | Pauses; a stuttering broadcaster | 45,178; 30,800 | Held, but no page was moved, and one pause came late |
| `e00d6e17` | `suite-crowd`, twice | The same, and then both stutter | 52,213; 16,830 | Held. The second moved 2,400 pages there and back, and had 16 errors at the stuttering ones |
| | `suite-leave-3` | No archive: one dead, and two shutdowns, one onto an old disk | 52,888; 16,200 | Held |
| | `suite-outages-3` | The receiver fails, seven outages, two power cuts | 15,491; 31,200 | Held, but the checker's lots ran out before the outages, so only the storm met them. One of its streams was dropped |
| `4e46dc1a` | `suite-owners-3` | Kills, freezes and nine cuts of owners; two zones | 57,330; 38,000 | Held. The storm's errors over 3 s were all at the frozen gateway |
| | `suite-absence-5` | Two dead; reboots on its own and an old disk; the rest frozen | 92,188; 22,400 | Answers held. [One short grace](#an-outage-in-two-parts-has-less-grace) |
| | `suite-outages-5` | The receiver fails, seven outages, two power cuts | 197,624; 33,000 | Answers held. [Slow starts on full cores](#on-full-cores), and six of the storm's connections were dropped |
| | `suite-disks-3` | Two crash; old, damaged and empty disks, with their witnesses and without | 231,778; 35,600 | Held |
| | `suite-upkeep-3` | Certificates, eight reboots, a drain | 45,710; 33,000 | Held: no error answer, election or moved end. With no balancer, 221 of the storm's HTTP bids met a stopped gateway, and counted elsewhere within 0.2 s |
| | `broadcast-mix-1` | Random sicknesses of both roles, and five failovers | 57,867 | Held. One lost bid was traced from the record, and not by the tool |
| | `close-overloaded` | 200,000 requests in the last 3 s | 25,621; 200,001 | Answers held. [Late errors](#on-full-cores) |
| | `close-owner-unreachable` | The owner is cut from the gateways across the end | 32,641 | Held |
| | `close-gateways-killed` | Every gateway is killed 3 s before the end | 111,160 | Held |
| | `vouch-after-kills` | Every ledger dies, and one never returns | 341,907 | Held |
| | `restore` | A backup, the loss of every disk, and a restore | 252,740 | Answers held. [Late errors](#on-full-cores). One bid that the restore lost got `recovering` 70 s before its end, and was next sent 54 s after it |

### Times

| Fault | Aim | Seen |
|---|---|---|
| An owner of three is killed | A gap of 500 ms, and no error | 124 to 194 ms |
| It is frozen for 8 s | 750 ms | 497 to 572 ms |
| It is cut off, either way or both | Replaced in 2 s, and no second election | 507 to 737 ms, and 636 to 1,021 ms for two of five |
| Its disk freezes, or takes 450 ms to sync | 2 s | 1,011 to 1,069 ms |
| A zone is killed | Bids resume, and pages are current, in 2 s | 1.0 s and 1.2 s |
| A zone is frozen | The same | 0.8 s, and **4.1 s**, which is a [known issue](../docs/known-issues.md#slowness) |
| No quorum | An error in 3 s | At most 2.2 s, and 3.3 s on full cores |
| A ledger reboots beside the dead | Bids in 10 s | 4.5 to 7.4 s from the start of its process. After all survivors froze for 11 s, 4.4 and 5.2 s |
| 3,000 pages of eight lots, half of them with `clocks`, and a pause or a resume | One lap | The last heard after 0.3 to 0.6 s, which includes one Python process reading them all. Before [that message](moved-clocks.md), one pause of three had not reached every page after 3 s |

## Tracing

The checks of promise 7 accuse only when a bid was certainly read in time. The trace starts from the other side: each copy that was sent 100 ms early, of a bid that lost, needs a cause, and "its gateway was struck" is none unless the owner's log shows the lease ending.

| Cause | Count |
|---|---|
| Its gateway or broadcaster had already lost the lease | 269 |
| It lost the lease afterwards, and the lot stayed open for 1.9 s more | 114 |
| It was down, and refused the connection | 197 |
| The connection opened too late: 26 at a frozen gateway, and one on full cores | 27 |
| More input followed it in a stall of under 0.5 s | 10 |
| The broadcaster had not invited the bid | 7 |
| Its retry had 1.9 s | 1 |
| **No cause** | **0** |
| Errors over 3 s at a frozen gateway or broadcaster | 432 |
| Errors of 3.0 to 3.8 s [while the checker itself stalled](#on-full-cores), which the tool leaves untraced | 216 |

The first run of the table came before the trace. It, and the storms' own requests, are not counted here.

Most are the checker's own doing. Its bidders wait 5 s for a frozen gateway, where a page sends a copy after 700 ms, and they dial a dead one where a balancer would not. Outside the overload, no storm had a bid that was written in time refused, but each has only one end.

**The bids lost in a short stall are real.** A broadcaster was frozen for 0.3 s, a bid came 100 to 235 ms before the end, and its page sent something else before the thaw. In the eight that I read, the refusal's `received_at` is within 13 ms of that later message.
This is [the documented limit](bugs/short-stall-dated-bids-late.md). A page that bids twice, or joins a lot, in such a stall meets it.

**Two earlier alarms from full cores.** Three 503s had taken 3.3 s in `broadcast-faults`. The same run, unchanged, had none over 2.0 s. A bid 154 ms early had been shut out amid sicknesses. That record and its timetable are gone, so it cannot be traced. A run of such sicknesses lost one bid that was 111 ms early, to a short stall with more input. Its answer then waited 1.1 s for the end to become final, so the tool did not see the stall as short, and reports it as untraced.

## Planted violations

`python3 -m audit plant` broke a real sale's record in 20 ways, and the judge caught each.

| Promise | Planted |
|---|---|
| 1 | A lost receipt, a doubled bid, another answer to a retry, a key taken with another amount |
| 2 | A page that goes back, a stale read |
| 3 | A second close, a bid after the close, a close 2 ms early |
| 4 | A second booking, none, one with a penny too much |
| 5 | A bid logged despite `no_quorum`, an error after 3.01 s, no answer |
| 6 | A wrong winner, a price that never was |
| 7 | A bid 110 ms early shut out, with a sign that it was read and without; a close 0.3 s after a 503 |

`suite-lying-disks` plants one in the cluster itself: every disk ignores syncs for 2 s, and loses power. The judge found 393 answers lost and violations of promises 2, 4, 6 and 7, and the storm's checker 242.
With honest disks a power cut undid at most three writes, and nothing was lost.

## Finds

### A few pages took 10 s to leave a dead zone

With one gateway and one broadcaster of two each killed, half the pages had a price again in 0.6 s, and about 1% in 10 s. After a refusal the dialler skipped ahead at random, so it could keep landing on dead addresses while its backoff doubled.
Clients now try every address before one that has refused (`39efbd20`), and the last of 299 pages was current in 1.2 s.

### An outage in two parts has less grace

The three survivors of five were frozen for 11 s, and then took 4 s to prove each other. The old owner logged the first 11 s as it woke, in an entry that only its successor committed. The other 4 s were a second gap, which moved nothing, since no lot was due in its grace.
So bidders met one outage of 15.4 s, the first lot's end moved by 20.4 s, and it had 7 s left where one gap would leave 15. No time and no bid was lost. By the rule for gaps, two parts leave at least a third of the grace.
The checks `lost time is given back` and `outages are given back whole` both report it, and are unchanged.

### On full cores

Five ledgers that start at once beside retrying clients fill eight cores. After two power cuts they took 15 s or more to their first receipt, and 18 errors took 3.0 to 3.3 s, while the checker itself stalled for up to 1.05 s.
After the restore, 198 answers of `recovering` were read after 3.0 to 3.8 s, within three seconds in which the checker's retries had stalled it for up to 2.3 s. So neither record shows whether Gavel was late.
In the overload, the storm's tool stalled for 3.7 s and read one error after 5.4 s. 70 of its bids were written in time and refused, which its checker passed as unread; they were not traced one by one.

**One delay is not explained.** In a discarded run of `suite-lying-disks`, on full cores, all three ledgers were proven and the directory had an owner, but most shards had none for 10 s more. It did not recur with honest disks.

## The rig's own mistakes

- **Eight cores were full at 400 bids a second.** Gateways took seven lanes each, every stand-in machine read all of `/proc` each second, and each TLS dial loaded the authorities again. A node in a session of its own also gets a share of its own, so its niced compilers starved the rest.
- **Five ledgers took longer to restart than the timetable allowed,** so three were down at once, and gaps reached 11 s. Two `notices come` alarms fell in that time. Both pages had been marked `stale` from before their receipt until they hung up.
- **The first roll stopped one gateway before the other was back,** which rightly gave errors and moved ends.
- **The archive's drills no longer started,** since the kit that they share had changed. Mended, the six of eight that were run pass.
- **The tap drops a header,** so ledgers stopped announcing themselves, and a restarted receiver refused staff for good. It is now given `--ledger`.
- **No page was moved, in three runs.** First no broadcaster was full enough. Then the only other one carried the storm, and pages are moved only to a calm one.
- **A stuttering broadcaster loses a lease now and then,** as the manual says. The first aim for the crowd allowed it no 503, and now allows what other sick gateways are allowed.

## Changed checks, read again

| Check | Verdict |
|---|---|
| `DrillTest` | As strict. A storm no longer measures a machine, and the test now demands that |
| `HouseBindingTest` | Stricter: every connection that has not declared one house must hold all closes |
| `LoggedAbsenceTest` | Stricter: a leaver must be free the moment that it is proven, and a release can no longer hide the vouch |
| The simulator's `opensBy` | Stricter: a gateway's excuse ends once it has held its leases, whether or not a bid came then |
| `RostrumAids` | As strict. It allows a "plus one" bid that stepped exactly the increment that the manual gives it |
| `SlowDiskTest` | **Was looser.** An election that happened to even out the owners passed for a hand-over. It now demands the owner's offer on the wire |
| The platforms' audits | **Were looser.** A platform's adjustments were left out of the comparison with the books, and only counted. Their lots, prices and totals are now compared, and 1,150 seeds pass |
| The checker's bounds on the server's clock | As strict. It leaves out only stamps that were no bounds |
| The load tool's first version of a lot | Stricter: the epoch comes from the owner's token, and not from the version under test |
| Both checkers' extension for an overtaken correction | **Was looser.** Any extension of exactly two minutes with such a code passed, even where no correction was sent. Neither checker's runs send one that can be overtaken, so both now report such an extension again |

## Not covered

- **The full storm.** Most runs have 400 requests a second and about 2,000 pages, which is what eight cores can time.
- **On the last build:** failing disks and clocks, `gavel leave` beside a dead ledger, and the crowd, which ran on earlier ones.
- **Never run:** `suite-new-secret`, and `suite-disks`, `-hardware`, `-leave` and `-upkeep` with five replicas.
- **Not struck here:** two million timers, ten minutes of saturation, a gateway that flaps for long, a whole crowd's return, a node restored beside the live cluster, new addresses, lost cells and long links.
- **No page bid while it was being moved,** as far as the record shows. The crowd only watches.
- **The stand-in for a disk** neither tears writes nor forgets a folder's entries. The kernel's own timestamps do not follow its clock.
