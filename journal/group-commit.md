# Logging a busy node's bids in groups

**Problem.** At the evening's 6,667 bids a second, three ledgers spent over 330 µs on each bid, against about 65 µs when bids came 32 at a time. An owner proposed whenever fewer than three of its entries were in flight, so
on a fast disk an entry held very few bids. Each entry costs every replica a sync, packets, wake-ups and the saving of the rows that it changed.

**Roofline.** A sync takes 90 to 150 µs of CPU. With a period of *p*, three replicas sync 3/*p* times a second, which at 2 ms and this rate is 20 to 35 µs for each bid. The average bid waits *p*/2.

**Design.** A node that gets 1,000 requests a second or more lets its owners propose bids only once in each period, all in one turn, so that their entries share a sync and a write to each peer.
Nothing else waits: a full batch, a close, a tick and any command of staff go at once, and take the waiting bids along. A bid keeps the stamp of its arrival, so the wait makes none late.

The rate decides, and not the time since the last entry. Otherwise a lone program that sends one bid after another would be held to 500 a second, and would gain nothing by it.

**Measured** as in [the entry on flat bids](flat-bids.md), on the optimising compiler. CPU is that of all three ledgers, in µs for each bid.

| Period | One lot, 6,667/s | Its p50, ms | Its p99, ms | 40 sales, 6,667/s | One lot, 15,000/s | 30,000/s, 32 a write |
|---|---|---|---|---|---|---|
| None | 336, 331, 333 | 1.5, 1.4, 1.5 | 7.9, 8.2, 9.9 | 471, 460, 458 | 154, 155, 156 | 71, 69, 61 |
| **2 ms** | 182, 155, 193 | 2.5, 2.6, 2.8 | 6.9, 8.7, 11.5 | 303, 322, 317 | 83, 82, 79 | 48, 40, 43 |
| 4 ms | 126, 121, 132 | 4.1, 4.0, 4.2 | 10.0, 9.8, 10.2 | 259, 257, 256 | 62, 70, 67 | 47, 42, 45 |

Two milliseconds halve the cost on one lot, for 1.1 ms at the median and nothing that shows at p99. Four save a further quarter, and nearly treble the median. Receipts guard the main job, so 2 ms was chosen.

Forty sales gain less, because each of their shards still has an entry of its own in each group, and each node syncs for its peers' groups as well as its own.

**A misleading trial.** With all three ledgers on two shared cores, no period changed the cost of 40 sales. The cores were full, so entries were already that far apart.

**Tried and dropped: gathering at the gateway too.** A link that carried 2,000 bids a second was asked to leave 1 ms between its writes, to spare both ends a wake-up for each bid. In three runs on a busy machine, the median
rose by 0.1 to 0.7 ms, and neither end's CPU changed by more than the noise. Links are still paced only above 20,000 requests a second.

## Many sales: groups in step

**Problem.** At 6,667 bids a second, 40 uneven sales cost twice what one lot does. The plan was to join the shards' messages into one for each peer and turn. A profile said otherwise: they already share one write,
and parsing all messages was under 4% of a ledger. So only [heartbeats were joined](quiet-shards.md). The log's thread took 20%, because each node synced for its own group and for each peer's, at three different moments.

**Roofline.** One sync on each node in each period, as for one lot.

**Design.** A group that is at least half due goes as soon as a peer's entries arrive, so busy nodes fall into step with no new message. A node then holds its sync until every peer that was in the last round has been heard, for 0.5 ms at most.

Three runs on an otherwise idle 32-vCPU EPYC virtual machine, with both builds side by side, on warm clusters of `bench/bids`:

| | 40 sales, µs a bid | A node's log writes a second | p50, ms | p99 in nine spells, ms | One lot, µs a bid |
|---|---|---|---|---|---|
| Before | 297, 294, 286 | 2,193 to 2,233 | 2.6 to 2.8 | 12 to 19, median 13 | 147, 138, 125 |
| In step | 246, 253, 237 | 926 to 933 | 2.6 to 2.9 | 11 to 33, median 15 | 146, 138, 129 |

Writes are the log thread's system calls, about two for each sync. The median receipt rose by 0.1 ms, so groups that are in step now come 1.8 ms apart. Followers also apply small entries only once a tick, since nobody waits for them.
Those two were timed only with switches in one cluster, on four cores of a busy machine, so these are hints:

| 40 sales | µs a bid | Median p50, ms |
|---|---|---|
| Neither | 230, 212, 211, 182, 196 | 2.1 |
| In step, 2 ms apart | 202, 163, 168, 144, 173 | 2.3 |
| **In step, 1.8 ms apart** | 197, 186, 151, 160, 183 | 2.1 |
| **Followers apply once a tick**, not in step | 217, 163, 155, 169, 191 | 2.0 |
| That, and in step at 2 ms | 173, 150, 164, 145, 161 | 2.1 |

The two that were kept have not been timed together. One lot gains from neither: with followers applying once a tick it took 100 µs, against 101. So its aim of 0.7 of Valkey's CPU is missed.
A longer period, or feeding one follower less often, would cost receipts time, and were left alone.
