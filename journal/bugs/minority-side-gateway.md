# A gateway on the minority side of a split stayed ready and answered late

**Found by.** A third separately run test of the record. The simulator met it too.

**How it showed.** A gateway and one follower were parted from the rest. A bid read 0.3 s before the end was held for 2 s, and got
503 after the moved end. `/readyz` stayed 200, so a balancer went on sending bidders.

**Cause.** A lane took itself for cut off only if it heard no node at all. The follower beat, but could not relay.

**Fix.** An owner is in touch with a majority of its replicas, so a lane that hears a majority has a node that can relay. A lane
that has no owner for a shard, and has heard no majority of its replicas for 1.5 s, refuses its bids within 0.25 s. `/readyz` fails
when no owner and no majority of the cluster has been heard for that long. An ordinary failover leaves a majority, so bids still wait it out.

**Cost.** When a quorum is really lost, bids get their 503 from 1.5 s on instead of after 2 s. If no shard has an owner and most
nodes are down, every gateway is unready.

**What cannot be known.** The owner sees a follower and a gateway fall silent together, which is just what it sees when a machine
with both dies. It cannot wait for the dead, so it gives one gap and goes on. A bidder who stays on that gateway beyond the gap
gets a prompt 503, and no time back: in the same test, a lot that ended 8 s into the split still closed before the retry. Refusing
to read bids there would keep the promise's letter and help nobody.

**Test.** `CommandRoutingTest.aLaneThatReachesOnlyAMinorityIsNotReadyAndRefusesBidsPromptly`; `WayInTest`, which also pins the remainder.
