# Slow restarts in turn stopped every shard

**Found by** the drill of a rolling upgrade, on a starved machine.

**How it showed.** Each ledger was killed as soon as the last had been started, and was down for up to 19 s. The second came back unproven while the third was down. Two sound ledgers served nothing for 150 s, until the drill gave up.

**Cause.** Only a fellow that had [heard a node go](long-stop-beside-a-dead-node.md) could excuse its [absence](../absences.md). The first ledger was still starting when the second went.

**Fix.** A fellow that came back too late for that may excuse it too, if it has since been a proven member, with an owner, of every shard that the two share, and has run ever since. The rule guards against two things, and both stay guarded:

- A vouch from before the fellow's return is known to the group that took it back. A later one needs the fellow to take part, or to be stopped.
- A node that ran on, and was then put back to a snapshot, would have been heard by a fellow that was back by then. So the fellow's return must be no more than 3 s before the node says that it left. Otherwise the two were cut off from each other.

| Tried or considered | Verdict |
|---|---|
| Date the return from when the last shared shard worked | Built first. A fellow that was cut off from the node alone seemed to return just as that left, since the node had owned some of the shards. It is now dated from the first |
| Excuse any absence that does not overlap the fellow's by 10 s | It would also end the stop when a third ledger is lost and the fellow restarts during the absence. But a restarted fellow may itself have been put back, as in `aNodeThatWasLongAwayFormsNoQuorumWithOneThatWentBackUnawares` |
| Pass on who heard whom go | It needs a map in every heartbeat, for the same cases |

**Cost.** A few bytes in a link's first message.

**Tests.** `AbsenceTest.slowRestartsInTurnNeedNoVouch` failed before. `aFellowThatRestartedBehindACutExcusesNobody` guards the other side, and caught the first version.

**What remains.** If two ledgers of three are down together, one of them for 10 s, and the third goes before they are back, they wait for the third. Starting it is enough. Only if it is lost do they need a vouch.
