# Quiet shards

**Problem.** A ledger with 41 open sales and no bids took 5 to 8% of a core, and the aim was 1%. Each of its 13 shards sent each follower 20 heartbeats a second, and got as many replies.

**The profile was flat.** Of the node's own threads, turns took 19%, reading peers' messages 13%, ticks 11%, the directory's agent 6%, and Netty's loop and the kernel much of the rest. Leases took 2%,
and the archive's polling about 1%. The loop woke 210 times a second.

**Roofline.** On these virtual machines, a gateway's lane that wakes and does almost nothing costs about 100 µs each time. A method that only looked at two empty lists took 17 µs a call, so the cost is probably caches that
go cold in each sleep. Today's failover needs 40 ticks, 40 messages from peers, 10 watermarks and about 20 wake-ups for syncs each second. That is 1.1% of a core before any work is done.

## Options

| Design | Verdict |
|---|---|
| Shards sleep, and a node's silence wakes them, as in CockroachDB and TiKV | Not built. It needs a handshake into sleep, and a rule for each way of losing it. It pays with thousands of groups on a node, and a node here has about a dozen |
| Join the heartbeats and their replies in one message | Not built. They already shared one write, and each would still be built, parsed, stepped and answered |
| **A pulse that lists the shards, and has no reply** | Chosen. There is no sleeping state: a leader skips a heartbeat only while it is being told that none is needed. Timeouts count as before |
| Pulses and ticks only every 100 ms | Not built. An idle owner would be deposed by a stall of 250 ms and not 300, or else replaced later |

[Consensus](../docs/consensus.md#quiet-shards) has the rules.

## What each change gained

`bench/idle --settle 22 --seconds 10` ran three times on an otherwise idle 32-vCPU EPYC virtual machine, with all the builds side by side. Each row adds to the one above.

| | A ledger without its compilers, % of a core | Its compilers | Wake-ups a second, all threads |
|---|---|---|---|
| Before | 4.3, 4.4, 4.0 | 0.8, 0.8, 0.7 | 300, 298, 296 |
| Pulses | 3.9, 3.9, 3.8 | 1.9, 1.6, 1.6 | 293, 270, 292 |
| A quiet follower gets no turn at a tick, and a sound disk is not judged for each shard | 3.8, 3.9, 3.6 | 1.8, 1.6, 1.8 | 294, 308, 302 |
| All periodic tasks fall on whole periods, and so share wake-ups and writes | 3.5, 3.7, 3.4 | 1.8, 1.9, 1.6 | 241, 243, 247 |
| A node's idle entries fall on its whole seconds, and share a sync | 3.2, 3.1, 2.8 | 1.6, 1.6, 1.3 | 187, 190, 191 |

**The wrong guess** was that heartbeats were most of the cost. Removing nine in ten gained a tenth, and the two changes that only moved timers gained twice that.

**The aim of 1% is missed.** The compilers also do more in the first minutes than before, for a reason that was not traced. Left idle side by side on a busy machine, one ledger of each build took 4.3% before and 6.1% after
in its first minute, 4.2% and 3.7% in its second, and 3.0% and 2.3% in its sixteenth. A folder as archive added nothing that showed. A gateway stayed at about 1.4% without its compilers, and woke 143 times a second for 160.
What remains is spread over the agent's status, ticks, pulses and Netty, so only rarer wake-ups would halve it.

## What it cost

| ms | Before | After |
|---|---|---|
| First bids in 40 idle sales, a ledger frozen | 339, 350, 358 | 362, 351, 359 |
| A ledger killed | 79, 78, 67 | 90, 74, 71 |
| A small storm's longest gap, owner killed | 82, 55, 55 | 80, 39, 49 |
| Owner paused | 390, 370 | 408, 374 |
| Those storms' close lateness | 6 to 9 | 3 to 6 |

The first two rows are from the runs above. In them, the build without the last change took 469, 438 and 349 ms with a ledger frozen, which was not traced.
The others are `bench/storm hot-lot --watchers 300 --bids 4000 --bidders 300` on four cores of a busy machine, between builds that differ in other work too. No storm broke a promise.

## What the new timing uncovered

- **A pre-vote was forgotten.** A follower keeps the pre-vote that it refused, to answer it when its own link breaks, but dropped it at any message from the leader. A pulse now often leaves just ahead of a resignation, and
  in 2 of 300 simulated runs a slow node then stood before the chosen successor, which cost 650 ms. The pre-vote is now kept for one heartbeat, whatever comes, and none of the 300 is slow.
- **A save could wait for a tick.** Nothing started the next sync when an idle disk's probe ended. Frequent heartbeats had hidden that. It was found by reading.
- [An archive was chained to a damaged run](bugs/run-chained-to-damage.md).
