# No lot closes by a time that most clocks dispute

**Problem.** A shard's time [follows a quorum of its voters' clocks](shard-time.md). Two fast clocks of three closed lots early, and one
slow clock with a replica down [let late bids win](bugs/one-slow-clock-sets-time.md). The status named neither. Both were held to have no
fix, since a shard has no other source of time. But an owner also hears every gateway, and the members of its node's other shards.

**Chosen.** A watermark carries its gateway's wall clock. `WallClocks.majority` is the time on which more than half of all the clocks
that a node hears agree within 2 s. `ShardClock` uses it in three ways, and each can only cost time:

- While the shard's time, or its voters' quorum, is 2 s from the majority, no end becomes final. The wait is logged as one gap when it is
  over, so a late bid that was accepted meanwhile lies before the new end, and rivals can answer it.
- The shard makes no step that would take it 2 s past the majority, since stamps cannot go back.
- A shard that is 2 s ahead of both stands still until they reach it. No end passes while it stands, so bids are taken as usual.

**On real processes.** Three ledgers and two gateways ran on one busy machine, with libfaketime moving the wall clocks of some. Each row is one run.
Times are true time, from the lot's end.

| Fault | 0.4.0 | Now |
|---|---|---|
| Two ledgers go 8 s fast, and are corrected 2 s after the end | A bid at -3 s gets `closed`. The status says healthy | The bid leads. The status says `CLOCKS DISAGREE`. The end moves by the 31 s of the dispute |
| Two ledgers restart, one of them 8 s slow, and the third stays down | A bid at +4 s buys the lot, whose end has not moved | The lot is open at +11 s. The third ledger starts, a rival's bid at +20 s leads, and the lot closes at its new end |
| Every clock goes 12 s fast for 3 s | The lot closes at -11.0 s | The shard stands still, takes a bid meanwhile, and closes the lot at +0.0 s |

A separately written script then put the owner and one other ledger 30 s fast, 28 s before a lot's end, and added a fault during the dispute. The owner was killed, frozen for 3 s or restarted, or a gateway was frozen for 4 s or restarted.
In one run of each, a bid at -3 s bought the lot. It closed 19 to 35 s after its first end.

**Options.** These were reasoned through, not built.

| Rule | Why not |
|---|---|
| Follow the majority | Gateways usually outnumber the ledgers that a node hears. One bad time server among them would close lots early, where right ledgers used to be enough |
| Let the majority choose between two voters | The same, when one machine holds a ledger and the only gateway |
| Hold ends, and do nothing else | The shard still steps. After an hour's error it would run 5% slow, and close nothing, for 20 hours |
| Refuse the step, and go on closing | It is on time if the voters are the wrong ones. If the majority is, a restarted shard takes late bids with no sign |
| Count the clocks that disagree with the shard | Gateways that are each wrong in their own way would stop every close. The simulator's are up to two hours out, and it still requires lots to close |
| A vote for each lane, or each gateway's name | One gateway has many lanes, and names are optional. So a gateway draws an id when it starts |

**Price.** Gateways' clocks used not to matter to a close. Now, if most of all the clocks are wrong alike, closes wait though the ledgers
are right. A reading that took a second to come is dropped, so that a stall does not look like a slow clock. A watermark grows by 19 bytes.
The cost to a storm was not measured; a bid does no more work.

**What remains.** Only a majority exposes a wrong quorum, so with three ledgers it takes two gateways. An error under 2 s is not noticed. Ledgers that start with wrong clocks and [own shards before the gateways are
heard](bugs/fast-clocks-at-a-start.md) take the step, and the shard must stand still for as long as the error once they are corrected.

**Tests.** The simulator's `WrongClocksTest`, three of whose cases fail if the majority is ignored, `ShardClockTest` and `WallClocksTest`.
