# Recovering from empty and old disks

**Problem.** Raft's votes and acknowledgements are promises kept on disk, and a wiped or restored
disk breaks them silently. In a throwaway simulation measured before the build, plain Raft lost
commits in 10% of runs with three replicas and 5% with five.

**Rules that fail.** That simulation refuted five simpler rules. Each is now a schedule in
`RecoveryTest`, and four are also switches in the model, where each yields a counterexample.

| Rule | How it fails | Model switch |
|---|---|---|
| Catch up, then vote | A wiped winner votes again in its own term | `UNSPENT_VOTE` |
| Ask a quorum | Of five, the forgotten acknowledgement still completes a commit that the quorum had not seen | `ASK_QUORUM` |
| Ask everyone, once | The same, if the leader is wiped before it answers | `ASK_ONCE` |
| Ask the members on the old disk | They may all have been replaced | too deep for its bounds |
| A witness of the log index | A forgotten vote moves no index | `WITNESS_INDEX` |

**Chosen.** The two ways in [docs/consensus.md](../docs/consensus.md): readmission by a leader, or
two rounds from every member. That rule had been simulated without pre-votes, snapshots or
tombstones. Building it with them raised these points, all settled by reasoning before a test failed.

- **A snapshot can skip the `Readmit` entry**, so a replica cannot wait to see it in its log. The
  leader says so in a heartbeat, which echoes the incarnation that it is meant for.
- **A heartbeat's commit index needs the same echo.** It rests on what the replica acknowledged, and
  a rolled-back disk may hold other entries at those indexes.
- **Rounds roll.** A second round that meets a new incarnation or a new member becomes the first
  round of the next pair. There is no separate restart path.
- **Former members are wiped as a matter of course.** Then an old disk that names them hears nothing
  but "I have nothing", and would prove itself. So most of the voters must know of the group. This
  does not help if they have been told to found it again.
- **A tombstone changes the incarnation.** The replica drops its log without restarting. If it were
  added again in the same term, a late acknowledgement would describe a log that is gone.
- **Founding is recovery.** A new group is empty unproven replicas that survey each other, so telling
  a wiped node to found its group again is harmless while the others remember it.
- **A vouch still surveys.** The obvious vouch sets `proven`. Vouching for a lagging replica and an
  empty one would then let them outvote a third that is up and holds the commits. Here it only waives
  the members named as lost. It once waived all that did not answer, which [lost receipts](vouching.md).

**The price.** One absent member, even a learner, blocks the second way. Learners are asked because
one may hold its own promotion, which the others have lost. That is an argument; no counterexample
was searched for.
