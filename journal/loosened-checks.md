# What the loosened checks had hidden

A review of 0.3.0 listed checks that had been loosened after they failed, or that never looked. Each was made strict again for 0.4.0.

| Check | What it let through | What the strict one showed |
|---|---|---|
| The simulator's `IN_TIME` | Any gateway cut from one node, one with no link yet, and 1.5 s after any trouble | Seeds 0 to 2,999 passed at first. Six of 12,000 failed at `03c04e3`: [two more kinds of gateway that look dead](bugs/gateway-that-looks-dead.md) |
| Planted bugs | One was deleted because few seeds caught it, and others hung on a rare seed | Of the 32, nine had no scripted test in the modules that were tried. Each now names one. Eight were let off needing a seed; a separate review objected, and the five older ones need one again |
| Seed 33630 | New messages had changed what it does | `DefeatedDialsTest` scripts its chain. Four of seven timings fail on 0.3.0, and none now |
| `World.run` | Negative times | No test still used one |
| Abandoned bids, cut maximums | Neither was ever sent | No wrong answer. A new cluster with a node down answered an `abandon` with 503 `upgrading` (five of 12,000 seeds). The simulator accepted that until it was [fixed](bugs/new-cluster-was-upgrading.md) |
| `ReturningOwnerTest`, `SyncRaceTest` | Drew seeds until enough fitted; passed with other thresholds | Nothing |
| The checker's time given back | Errors of up to 3.5 s, and short gaps close to others | Nothing. The old check stays, beside two that allow 0.1 s after a failover and 0.6 s after a 503. |
| Late receipts, notices, invoices, restored histories | Not checked | Nothing |
| The checker's spending limits | Ordered lots by stamp | A false alarm: a delayed bid is stamped 1 ms before the end, but used a limit that was freed 7 ms after its stamp. Such a stamp now stands for a span, which that case passes. Moving the limit by 10 either way still raises dozens of violations |
| The vouch drill | Had not run since a vouch began to lift versions and pause sales | Thousands of false alarms, until the replay learned both |
| The length of a long gap | Errors of up to 4 s in the first lot's end, and any error if no owner changed | Nothing, at 0.2 s of the gap. In 80 failovers after an outage, on a busy machine, the end lay within 36 ms of what the silence in the history gives |
| Versions that jump by an epoch | Any jump, in any run of the checker or the simulator | Nothing. A close that is recovered from the books keeps its old stamp, so a stamp cannot date its jump |
| Promise 7 after a clock jump | The checker allowed for the server's clock however far ahead it was | Nothing, with stamps held to 250 ms |
| A restore's record | Order, honest refusals, screens, notices, limits and promise 7 | Nothing |
| `recovering` in the vouch drills | A bid could get it | Only the clerk does |
| `IN_TIME` and `TIME_GIVEN_BACK` | Every seed that might step a clock, which is about half | Seed 2918, in which no clock steps. It is [the open bug](bugs/gateway-that-looks-dead.md) again |
| A planted bug's test and seed | Either might have failed without the patch too | All pass without it |
| `SlowDiskTest` | A recovered node need never own a shard again | It does within a minute |
| `bench/outages` | Asserted nothing | It fails: see below |

## The runs

All were on one machine of 32 cores that other work kept busy, so their times prove little. The load average is given.

| Run | Build | Load | Result |
|---|---|---|---|
| Six `close-*` runs, old checker | `49809b7` | 11 to 39 | No miss |
| `close-overloaded`, old checker | `49809b7` | 30 to 39 | An error took 3,268 ms |
| `restore` | `49809b7` | 80 | No miss, and none when judged again with histories and invoices |
| `vouch-after-kills` | `49809b7` | 82 to 216 | Seven misses, all from what the checker and its aims did not know of a vouch. No violation when judged again |
| `process-faults-3`, 1.58 million requests | After `d0bc1a4` | 75 to 216 | 52 misses. The only violation was the false alarm above. Gaps of up to 1.8 s for a paused owner, with `outcome_unknown`; errors of up to 5.7 s; bids written up to 362 ms before the end and refused; a late storm; a cut that struck no owner |
| `process-faults-5`, 1.64 million | The same | 90 to 170 | 41 misses and no violation. Gaps of up to 1.8 s; an error of 4.4 s; bids written up to 335 ms before the end and refused |
| Pauses alone, at 600 bids a second | `02915f7` | 37 to 54 | No miss, and gaps of 426 ms at most. So the 1.8 s was probably starvation, but this run had no storm |
| `vouch-after-kills` | `02915f7` | 30 to 54 | Failed. The drill's tap relayed the new call that fences the receiver as a settlement, so the vouch could not finish. `a972bc4` changed the tap |
| Six `close-*` runs, strict checker | `02915f7` | 29 to 44 | No miss |
| `bench/outages --unbounded-retries` | After `d0bc1a4` | 66 to 107 | Failed: an error took 34.9 s, and the tool itself stalled for 10.6 s |
| The same | `02915f7` | 20 to 29 | Failed: 5.4 s, with a stall of 1.8 s. Neither run had a violation or a bid without an answer |
| `vouch-after-kills` | `37caffe` | About 30 | 39 ends seemed not to have moved. The one that was traced was an `abandoned` refusal during the vouch's pause, and ends move only at the resume. With those refusals skipped, as `paused` ones were, that check passes the same record |
| `restore` | `37caffe` | 35 to 52 | No miss |
| `process-faults-3`, 1.71 million requests | `37caffe` | 9 to 25 | No violation, and no bid refused that was written in time. One cut struck no owner |
| `vouch-after-kills`, `restore` | `815d35b` | 22 to 95 | No miss |
| `close-gateways-killed`, `vouch-after-kills`, with the checks above | `943e8a0` | 84 to 104 | No miss |
| `vouch-after-kills-5`, its first run | `943e8a0` | 67 to 89 | No miss |
| `restore-5`, its first run | `943e8a0` | 89 to 97 | No violation. One miss: no receipt in the 40 s after the restore. Staff resume only when the cluster is healthy, and its 84 replicas took 45 s to rebuild, against 22 s for the 26 of `restore`. The phase was then lengthened to 95 s, and put back when a separate review objected. So this miss stands |
| `restore-5`, with 95 s | `943e8a0` | 35 to 113 | No miss |
| `process-faults-3`, 1.69 million requests | `a6bb314` | 35 to 100 | No violation, and six misses. One cut struck no owner. Six bids written 109 to 144 ms before the end were refused as `closed`. By their `received_at` they lay up to 191 ms unread, with the CPUs at 98%. That is outside promise 7, but the aim stands |

Nothing was run on an idle machine. `restarts`, `saturation` and every fault of power, file systems or clocks were not run.

The first strict bound on a long gap raised one false alarm in those records, of 167 ms too much time. A bid had waited from 663 ms before
the history fell silent, and then got a 503. The rules count the gap from that bid, and now the check does.

## Seeds with few kinds of fault

An ordinary seed draws many kinds of fault, and most of them excuse or mask a lost bid. So three planted bugs had no seed. With `FAULTS=SILENT_DROP`, a quarter of
400 seeds catch `ignore-unanswered-bids`, and none fails without it.

Five mixes each were tried for `close-before-lanes-gather` and `excuse-lane-by-earlier-gap`, on 400 or 500 seeds. The wrong guess was that partitions catch them:
seeds did fail, but about as many fail without the patch, mostly the same ones. That is why each catch is now run unpatched too. The first needs a planned
hand-over to a node that started under a second ago. The second needs a silent gateway that works, which is the open bug itself.

| Faults, unpatched at `943e8a0` | Seeds | Fail `IN_TIME` |
|---|---|---|
| `PAUSE,PARTITION` | 400 | 128, 256, 270, 339 |
| `HAND_OVER,PARTITION` | 400 | Eight, from 57 on |
| `SILENT_DROP,CRASH,PARTITION` | 400 | Six, from 81 on |
| `SILENT_DROP,UNREACHABLE,GATEWAY_PAUSE` | 320 | 86, 284, 311 |
| `BAD_WEATHER,OLD_OWNER_WAKES` | 320 | 196 |
| Eight mixes of vouches, lost disks, crashes, drains, slow disks and clock steps | 320 each | None |

Each of those mixes can silence a working gateway, as the open bug needs, and all 22 were put down to it. When they were [traced](bugs/restarted-heir-forgot-a-gateway.md), two were another bug. No other check failed.

## Still weaker than it should be

- Those two planted bugs have a script and no seed.
- A vouch's overruled close and late booking are in `RecoveryIT`, but in no drill. No test bids between a vouch's start and its first books.
- `LocalClusterIT` and `OperationsIT` repeat a 503 for two minutes, where they tried 30 times, so that a slow machine does not fail them.
- The checker takes a `closed` refusal's `received_at` on trust. Only the drills' `late refusals` are judged by the client's clock alone.
- [What no test covers](../docs/testing.md#what-no-test-covers) has the rest.

A later review found that the new upper bound on a long gap, which had been moved back to the first bid that was shed after it raised an alarm, could be 4.9 s
looser than the old one. Both bounds now apply. Six stored records, `process-faults-3` among them, pass both.

## Two changed tests, read a second time

| Change | Verdict | Now |
|---|---|---|
| The comparison of the page's traffic with the load tool's held back all that a page hears after a close, to end a race between a ping and a join's answer | The race was real, and waiting for the close made "nothing is sent at once" stricter. But neither page was shown the current lot any more, so a message that it caused would have passed | A last step delivers that state, and requires silence. Both pages pass |
| A case of `ImportTest` became two. It had required a due lot to move alone, which was [the bug](bugs/outage-moved-lots-not-due.md) | Each of its two checks survives in one half, and the ends that must not move are compared exactly. But the due lot also changed rows, so the old case's own file was no longer played | The due lot is tried in each of the three rows. All pass |

Undoing 20 of the fixes of 0.5.0 in a copy failed a test for each. One test had to be written first: only the rule that refuses releases before 0.4.0 was tested, and not that a link applies it. `NettyNetworkTest` now has that.

## The last changed tests of 0.5.0, read a second time

| Change | Verdict | Now |
|---|---|---|
| `HouseIT`'s restore lets the cluster's receiver book another house's lots | As strict: it names the two that are allowed. The release now follows a second restore, so a release straight after the first is left to the house drills | Unchanged |
| `InFlightLimitTest` expects 40 ms where it expected 100 | As strict: the margin is still 5%, and the old figure is required of a slow disk | Unchanged |
| `CreditsTest` asked 80% of all distant lanes, after one case measured 86% | Too loose. Its old checks stand or are tighter, but the other five cases could have lost a fifth unnoticed | They must reach 95%, as near lanes must. That one case must reach 85%, which records [a real loss](beside-an-overloaded-sale.md) |
| The planted bug `ignore-unanswered-bids` | The same bug in the new code. Its script and seed 1 both catch it | Unchanged |
| Two tests of a page's line-up count random draws, where they compared whole orders | Looser. The second place's odds and the presence of every gateway went unchecked, and the page's own gateway was now first in the list anyway | All three are checked again |
| `TurnstileTest` runs for 1,000 ms where it ran for 800 | As strict: a turn grew from 16 ms to 20, so it has the same 50 turns and the same rounding | Unchanged |
| `ScreenTest`'s beat test clears a flag that a join now sets | As strict: with the beat put back in the sweep's order, it fails | Unchanged |
| `process-faults` begins its cuts with the second minority | As strict, by reading: the same cuts have the same aims, including that each strikes an owner. Corrections add checks | Unchanged |

**Seed 1258** is listed as an open bug, and it is the first limit of [promise 7](../docs/promises.md#bids-at-the-end-of-a-lot). From 5.7 s to 10.2 s one gateway reached only a ledger that was frozen or cut off too.
A bid that was read at 9.6 s got `no_quorum`, and its lot ended at 10.1 s. The seed fails alike with the old watermark, or with the old queue and in-flight limit.
It passes if retries are never answered as reads, but one such answer at 7.7 s shifts the random numbers, so every fault from 8.6 s on is another.
With `FAULTS=OLD_OWNER_WAKES,DISK_SLOW,ISOLATION`, none of 400 seeds fails, with those changes or without them.

## The rewritten promises, and the operators' tests

The new [promises](../docs/promises.md) were compared with those of `93c33c25`, sentence by sentence. All seven promises, all seven assumptions and all 31 cases outside them are still there.

| Change | Verdict | Now |
|---|---|---|
| Promise 1 says that a retry gets the same bytes after a refusal too | The same: the old table said so in its second column. But its reason, that a quorum syncs each bid "before it is answered", is untrue of a 503 | It speaks of receipts, as it did |
| A gateway without its lease had told all its bidders to move | Stronger. Only streams are told unasked, and an HTTP client learns from its next answer | It says so again |
| Three more cases lie outside: an unpinned id, an archive whose newest objects were deleted, and an overloaded sale in the same shard | No weaker, since the README already listed all three | Unchanged |
| `MistakesIT` takes its pasted hint from `gavel start`, where it used `gavel status` | As strict: the same code quotes the same odd path, and the words are compared exactly. `status` no longer advises `up`, which a new test requires | Unchanged |
| The mock `ssh` of `OperationsGuideTest` succeeds only for `gavel@ledger` | Stricter. The four cases and their outcomes are the same | Unchanged |
| One case of the new `ArchiveOwnerTest` needs root | As root, both cases pass. As `nobody`, one passes and the other is reported as not run, with its reason | Unchanged |

## The outside checker's new rules, read a second time

These are the rules that [the check of 0.5.0](checking-0.5.0.md#alarms-that-were-the-checkers) replaced, as they were first written. The rules about leases were also tried on kept records. The others were only read.

| Rule | Verdict |
|---|---|
| The amount of a cut | The old rule lacked a clause, and the new one is as strict |
| Creating a sale is not a failed bid | Right, since the sale has no shard yet |
| A resume counts from `paused_at` | Right. Both bounds move, and only after a fault |
| Answers within 3 s, and ends in an outage | Both cover more than they did |
| A bid that was lost at a gateway without its lease | The old rule was wrong, but the new one was too loose. Any earlier fault at the gateway satisfied "struck 1.9 s before the end", so a planted violation passed in all three records that were tried. The promise also implies 3.5 s |
| A healthy gateway has its lease | It is new, but weak. A ledger's cuts counted against each gateway, which was thus excusable for 37% to 100% of two evenings |
| A clerk's bid for a client is left out of promise 7 | That describes the code, which dates only a bidder's own bid from its reading. The promises made no such exception |
| The drill of a killed restore accepts a refusal once two nodes have joined | The refusal is right, and the recovery is checked as before. But any other failure of the command at that point passes too, since its words are not compared |

## The last fixes of 0.5.0, read for counter-examples

| Change | Verdict |
|---|---|
| A vouch during a house's hold (`f883a84a`) | None was found. Both places that replace a hold carry the restore over |
| A house's recovered close (`f68962fd`) | None was found. Until the shard knows the house's receiver, the close waits and goes nowhere |
| Recalling an epoch in one entry (`308d0dbd`) | None was found under [its limit of 8 MiB](directory-copies.md) |
| The rewritten `UnappliedLogIT` | As strict for the old releases, with the same comparison and retries. Only the new cases of a restore skip fields, and only in reads |
| Steering within a gateway's places (`d5a6f764`, `bb3fe0b9`) | One was found, by calling `Lending.targets`. It gives no wrong answer, but steers a crowd to a full gateway |

Take three gateways in three cells, each with 19,000 places. The sale's own has 19,000 clients, the second has 16,150, and the third is slow, with a capacity of 6,000 and as many clients.
The list then names only the first, though the third has 13,000 free places. The lenders' share is spread over the second too, which can take none of it.

## Loosened for 0.6.0

| Check | A second reader's verdict |
|---|---|
| The gate plays `LoadIT` and takeovers [at any speed](bugs/stall-test-expected-a-fixed-end.md) | Looser. The strict form runs outside the gate |
| A simulated gateway that has never had a link has passed no bid on (`2a690c67`) | Narrowly looser, and tested both ways. It was changed after seed 1000001628 lost a timely bid at a gateway that no ledger had heard since its restart |

## A gateway that had yet to open its port

Seed 89 at `635f504b` broke `IN_TIME`. A gateway that lagged by 3 s had been restarted, and was given a bid 0.8 s after its lanes began. The owner first heard it after the end.
A real gateway opens its port only once it holds its leases, or after 3 s, and the simulated one took bids at once. The check now excuses a bid that came before then. The bid is still sent, so every other check sees it.
