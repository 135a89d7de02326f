# Flow control

**Problem.** A separately run test sent one lane 600,000 bids in 3 s, from 2,000 streams that each kept within the bid rate. The lane decided nothing
for 4 to 26 s, and said `no_quorum` up to 3 million times, while the same sale took bids through another gateway.

A turn read up to 16 KiB from every ready socket, so it outlasted a call's 2.3 s. The lane then expired its calls before it had read their answers,
and took the beats that it had not read for a lost owner. Its window to an owner was guessed from refusals, so an owner had to refuse before it was spared.

[Architecture](../docs/timing.md#overload) describes what replaced that: a time bound on each rank's input, refusal without decoding, and credit
from the owner. Those three were built together, and what each gains alone was not measured. The rest of this page is what further tests made of them.

## What broke the first version

Each trial used real processes on five cores of a busy machine, so these figures are hints. Beside a flood, 64 bidders each bid 200 ms before a lot's
hard close, in the flooded sale and in another shard: on a stream, on a stream that had been anonymous, and on new and old HTTP connections.

| Seen | Cause | Change | Afterwards |
|---|---|---|---|
| Beside 200 strangers sending pings, 8 of 8 watchers who signed in and bid at once were refused as `closed` | An anonymous stream fell to the last rank, which holds no end, after eight frames | It stays an arrival while it sends no more than a page | None refused |
| In an HTTP flood, bids took 5.3 s | A connection was ranked by its previous request, so 16,000 first bids shared a third of the lane | A known person's connection, or a first `POST`, ranks with bidders | 0.9 s |
| A bystander on a stream waited 0.8 s | It queued behind a whole round of the crowd | A head start for senders that have rested | 0.1 s |
| With 12,500 streams in place of 3,000, 32 to 44% of capacity was decided in time at ten times the load, and errors took 6.5 s | A bid waited one round unread and one undecoded, and a round gave each stream four bids | See below | 55 to 66%, and 3.5 s |
| An owner paused under overload caused 3,578 `no_quorum` | A full queue refused at once, and blamed the silent owner | Such bids are held for the next owner | None |
| By reading: a lane that stalled could expire calls whose answers lay in its socket | Its timer ran before its next read | After a late tick it reads first. The old allowance for long turns went | Unit tests only |

After those changes no bid was shut out beside three greedy streams, 300 that never read, a gateway frozen for up to 1.2 s, a killed or paused owner,
or with ledgers of 0.4.0. An overloaded *gateway* of 0.4.0 did shut bids out, probably because it dates them only when it reads them.

## A large crowd

**The wrong guess** was that the size of the crowd did not matter. Each stream costs a read and a write in every round, whatever it is given, so a short round
decides little and a long one decides late. These runs offered about 210,000 bids a second on 12,500 streams, and each row adds to the one before:

| Design | Decided within 3 s, a second | Slowest error |
|---|---|---|
| Four bids a turn; what lay unread joins the back | 8,647; 7,248 | 6.2; 6.5 s |
| It keeps its place, and gets a bid for each 400 ms left | 9,389; 9,639 | 3.5; 3.6 s |
| A stream that had its share stays unread until its next turn. From here on only one bid in 19 could win, which also helps | 12,530 | 3.5 s |
| **A bid for each 900 ms left, and a quicker refusal** | 11,552; 13,770 | 3.5; 3.1 s |
| What lay unread also keeps its head start (dropped) | 7,409; 10,092; 7,396 | 3.1; 2.5; 3.0 s |

The last row was meant to remove a dip in the fourth second, and did shorten the waits in the unit test's model. Why it cost so much on real sockets was not found.
The two rows before it cannot be told apart. The profile is flat: about a fifth in the kernel, a tenth in the collector, and 10 to 17% in refusals.

Keeping one's place brought a bug of its own. A socket that was never empty grew ever older, so it stayed at the front, and a bystander had no answer in 3 s.
Such a socket now goes to the back, and refused bids count against their bidder's rate.

## The sweep and arrivals

The sweep had an eighth of a busy lane, whatever kept the lane busy. It now gets as long as arrivals took. With one of two gateways killed under 12,000 plain-text watchers,
bid-to-screen p99 was 520 and 623 ms before, and 432 and 594 after. All were current again in 809 and 710 ms before, and 580 and 748 after. That shows no harm, and
no more. With TLS, where arrivals cost most and this must slow them, it was not measured.

## Clients

By its timers, a client dialled about seven times in 10 s while a stream was slow to open. It now has two or three attempts under way at most. One would not do,
since a frozen gateway would then cost the whole 10 s. The price is that three frozen gateways in a row do.

A bid was copied after 700 ms, though a busy owner's queue lasts 1.3 s. For 10 s after an `overloaded`, copies now wait 1.5 s. Sending none was rejected: a retry that met a
frozen gateway would miss the 2 s for which its lot is held open. A client's first bid is still copied early. Both rules have unit tests, and their effect on a crowd was not measured.

## Measured

`bench/overload` ran three times on an otherwise idle 32-core EPYC VM, with the five layouts side by side on their own cores, over plain HTTP. Each cell lists the runs.
No run had a `no_quorum`, an `outcome_unknown` or an election.

| Limit, way | Capacity, thousands a second | Decided in 3 s, % of capacity: at 2x | 5x | 10x | All in 3 s again after | Also 99% in 0.5 s after | Slowest error |
|---|---|---|---|---|---|---|---|
| Gateway, 3,000 streams | 21, 19, 14 | 127, 143, 157 | 138, 162, 221 | 126, 150, 190 | 0 to 1 s | 1 s | 1.2 s |
| Gateway, 12,500 streams | 21, 16, 17 | 74, 92, 102 | 73, 111, 93 | 74, 115, 108 | 1 to 3 s | Over 5 s | 3.0 s |
| Gateway, HTTP | 10, 10, 7 | 76, 76, 119 | 82, 94, 121 | 89, 97, 133 | 0 to 1 s | 2 to over 5 s | None |
| Ledgers, 3,000 streams | 24, 21, 26 | 87, 95, 77 | 80, 117, 98 | 82, 75, 87 | 0 to 2 s | 1 to over 5 s | 1.9 s |
| Ledgers, HTTP | 9, 10, 10 | 93, 86, 81 | 90, 97, 84 | 83, 91, 97 | 0 to 1 s | 2 to over 5 s | None |
| 0.4.0: gateway, 3,000 streams, one run, alone | 24 | 6 | 13 | 1 | 0 to over 5 s | 1 to over 5 s | 16.9 s |

0.4.0 said `no_quorum` 1.3 million times. The aim was 80%, and normal times 2 s after the load. Seven of the 45 steps missed the first, and most outside the first row missed the second.

- Capacity is the most that was served with 99% in 0.5 s, in one-second steps. It varies between runs more than the bids decided do, and batching lets an overloaded lane pass it.
- After the load, every bidder still has a retry in flight for up to 10 s. A new bid waits for a round of those, which is the bidders divided by the capacity.
- Over HTTP the excess fails in the crowd's own pool of 16,000 connections, so the gateway refused nothing. In the last such row the gateway, and not the ledgers, was probably the limit.

### With a shorter queue at the owner

The owner now [queues and logs less](beside-an-overloaded-sale.md). The layout which that most affects ran three more times, beside other trials. The other four were not run again.

| Limit, way | Capacity, thousands a second | Decided in 3 s, % of capacity: at 2x | 5x | 10x | All in 3 s again after | Also 99% in 0.5 s after | Slowest error |
|---|---|---|---|---|---|---|---|
| Ledgers, 3,000 streams | 31, 37, 59 | 92, 111, 64 | 104, 106, 76 | 105, 81, 78 | 1 to 2 s | 1 s in eight steps, and over 5 s in one | 2.1 s |

| Aim | Verdict |
|---|---|
| No collapse, and no `no_quorum` from a sound cluster | Met. In the first test's burst, 607,999 of 608,000 bids were decided, and no second passed without a decision |
| 80% of capacity at 2, 5 and 10 times | Missed in one run of the three, which found a capacity of 59,000. It still decided the most in all, at 37,000 to 45,000 a second. Capacity is the best second of a ramp, and overload is a mean of eight. The earlier table's misses stand |
| Normal 2 s after the load | Met in eight of these nine steps. The ninth was in a run whose machine was short of CPU. Met for a gateway with 3,000 streams. Missed with 12,500 and over HTTP, where the crowd's retries are themselves an overload for up to 10 s. Serving new bids before retries was not tried, since a retry has only 2 s to reach its lot |

## What it cost the storm

`GAVEL_CORES=2 RUNS=2 bench/storm hot-lot --watchers 50000` ran alternately on the same kind of machine, with silent watchers. The new build also had the other fixes made since 0.4.0,
but not leases. Each pair is a cluster's first storm and its second.

| | Bid-to-screen p99, ms | Receipt p99, ms |
|---|---|---|
| 0.4.0 | 162, 164; 177, 178; 161, 160 | 17, 33; 18, 25; 14, 13 |
| New | 181, 182; 170, 170; 171, 171 | 25, 22; 21, 21; 15, 21 |
| 0.4.0, `PIN=1` | 513, 382; 411, 350; 396, 399 | 81, 41; 42, 29; 33, 30 |
| New, `PIN=1` | 411, 369; 363, 465; 389, 354 | 46, 30; 31, 44; 36, 58 |

The median bid-to-screen p99 is 5% worse in one set and 5% better in the other. Every new median lies within 0.4.0's range, so these runs show no cost, and could hide a few percent.

## After an outage

With a whole cluster and `gavel load --unbounded-retries --fault no-quorum-twice` on two cores of a crowded machine, errors took 12 to 16 s in both versions, while the tool itself stalled for 4 to 7 s.
0.4.0 never said `overloaded` there, since it had no way to refuse for want of time. The new lanes said it 7,977 and 10,353 times, much of it during the outages, where it hides the cause.
A lane now says `no_quorum` once the shard has had no owner for a second. That left 117 to 2,205 in four runs on two or three cores; those sampled came just after the quorum returned, when the lanes
really were behind. That fault allows no `overloaded`, so it failed on a machine so starved.

**The cause** was that a lane took a burst for an overload. Every bid that the outage refused comes back within about 2 s of its end. A lane that is half a second behind holds each stream to three bids,
so it refused the busiest bidders, whose bids then came yet again. The first guess, that an owner's credit collapses in an outage, was wrong: a new owner starts each lane at 4,096.
Counters in two trial runs found 5,818 bids beyond a stream's share, and no call that failed as `overloaded` after it had been queued. They also found 17 that the queue for credit
would have refused although it had room, since it held each caller to an equal share at all times. It now does so only when it is full.

These runs had silent clients, on a shared machine, so they are hints. The last two rows include the change to the queue.

| Design | `overloaded` on 2 cores | On 3 | Slowest error on 2 cores | On 3 |
|---|---|---|---|---|
| Before. On five cores it had none, and 1.5 s | 2,616 | 10,248 | 13.4 s | 4.8 s |
| 2,048 spare bids, renewed whenever the lane catches up (dropped) | 0 | 0 | 12.4 s | 5.1 s |
| **A spare bid for each `no_quorum`, up to 8,192, for 10 s** | 0; 0 | 0; 0 | 14.7; 13.6 s | 7.4; 6.7 s |

The second row used up to 1,957 spare bids at one gateway, and would add to the start of every overload, where a large crowd's errors already take 3.0 s. The third, `OwedRetries`, does nothing
without an outage, and is not spent during one. If a true overload follows an outage, it adds about 0.4 s of work once, by arithmetic. That case was not measured, and `bench/overload` was not run again.

**What remains** is the slow errors on so few cores, where the tool itself stalled for 2 to 6 s.
