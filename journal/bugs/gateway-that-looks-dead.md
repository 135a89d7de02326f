# Two more kinds of live gateway lose bids that they read in time

**Found by** the simulator, once `IN_TIME` was [made strict](../loosened-checks.md): six of 12,000 seeds at `03c04e3`. **Still open**. Only the simulator has shown the second kind.

**How it shows.** A bid that was read over 100 ms before the end is refused as `closed`, at a gateway that:

- reaches only ledger nodes which are cut off from the owner, as when a zone is cut off. It says `no_quorum`; or
- is back from a long stall or cut, and reads the bid before the owner has heard it again.

**Cause.** The owner gives a silent gateway one short gap, and then stops waiting for it. Neither kind can be told from a dead one.

**What was tried.** No fix was built for the loss. An owner that waited would never close a lot after a gateway's death. The first kind [now refuses
sooner](minority-side-gateway.md), so that more of its bidders move in time.

**The seeds, traced.** At `0afc140`, 6,600 seeds with faults chosen for this gave 21 failures, and each was listed with what its gateway could reach at every attempt.
In 14 it had long heard no majority of the shard's replicas. In one it reached only a paused node. Five were just back from a stall, to a link that had been dropped in silence.
One was [another bug](relays-tried-one-by-one.md). The traces are of the simulator alone.

**Test.** `FinalEndTest.aGatewayThatReachesOnlyACutOffLedgerIsKnownToLoseItsBidders` and `aGatewayThatWakesAndIsSlowToLinkIsKnownToLoseItsBidders`
pin what happens. Seeds 1057 and 2686 showed it too, and were traced to a gateway that had heard no majority for over 2 s.
Changes to [elections](no-election-on-slow-disks.md) and to [the size of saves](old-state-beside-a-new-log.md) sent those runs another way.
With leases, seeds 875, 717, 156 and 219 each showed the first kind for a while, until new messages sent them another way.
Seed 2725 showed the second. A gateway that lags by 3 s is cut off with a paused node for 2.4 s, and its leases expire. It reads the bid 0.8 s after the cut, and the owner next hears it
after the end. The lane believed its lease held while the owner said that it was pending, so it kept the bid for 1.9 s. It [now gives the lease up](../lapsed-leases.md), and that bid counts.

**Wrong turn.** At first `IN_TIME` was widened to excuse both kinds, so that the gate would pass. That weakened a check after it had failed, and could have hidden
other losses, so it was undone. The price is that a change which shifts the random draws can move the failure to another seed.

**Excused by its circumstances.** The gate used to list the one seed that showed this. That hid any other loss in that seed, and each change to the random draws could fail the gate on a new one.
`CutOffs` now judges from the faults alone, and takes no node's word: the gateway had no way, even by a relay that it had dialled, to some replica that reached a majority and so could be the owner. That lasted for 2 s in which another gateway had a way, and this had not been over for 1 s when the bid was read.
`CutOffsTest` has a case on the wrong side of each condition. A seed that uses the excuse is printed.

Of 2,000 seeds with only pauses and partitions, seven lost a bid so. In one of them a way did exist, through a replica that had joined the shard during the cut. The gateway had never dialled that node,
and reached only two replicas of five, which were cut off from the owner. They knew of the newcomer, so a lane that dialled whatever its followers name might have saved the bid. That was not built.

One of 3,000 seeds with corrections joined the two kinds. A gateway was cut off for just under 2 s, and so was given up. It was back for 0.3 s, too briefly to regain its lease, and was then cut off again across the end.
So a cut of 1.5 s, after which an owner gives a lane up, now counts together with one that follows within 1 s. That widened the excuse after a failure, and the loss is still unfixed.

Both widenings were later undone, and two seeds then failed.
In seed 2273 `CutOffs` counted a learner as a fourth replica, so that two voters of three were no majority, and no gateway seemed to have a way. The losing gateways had been on the minority's side for 3.5 s. It now counts voters.
Seed 85 with only `UNREACHABLE` was [a bug, since fixed](no-relay-through-other-cells.md).
