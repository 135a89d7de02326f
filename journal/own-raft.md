# Writing the Raft core

**Problem.** A node that comes back with an old or empty disk must catch up before it votes. Plain
Raft assumes that a disk never forgets: A and B commit a bid while C lags, B returns empty, A is cut
off, and B elects C. The bid's receipt is then a lie.

**Options.** Four Java libraries were tried in throwaway prototypes measured before the build, on
three JVMs with real syncs. The figures are theirs; [raft-libraries.md](raft-libraries.md) times two of
them beside the finished core.

| | Ratis 3.3.0 | SOFAJRaft 1.4.1 | MicroRaft 0.9 | Aeron Cluster 1.49.3 |
|---|---|---|---|---|
| p99 at 6,667 commands/s, one core each | saturated | 13-16 ms | 1.8-1.9 ms | 3-4 ms |
| Gap after SIGKILL, 300 ms timeout | 718-967 ms | 440-596 ms | 348-403 ms | 795-903 ms |
| CPU for 64 idle groups | 27-31% | 32-46% | 4% | did not start |
| C lags, A dies, B returns empty | elects nobody | loses commands | loses commands | loses commands |

MicroRaft was close. But the guard against old disks reaches into voting, counting and reads, so it
would have been a fork, and simulation had found three bugs in it. Each has a test here:
`aHigherTermInAPreVoteRefusalIsAdopted`, `aPromotedLearnerRestartsAndLeads` and
`aTransferToADeadReplicaIsGivenUp`.

**Chosen.** A core of about 2,400 lines, comments included, with no I/O. The choices inside it:

- **The core holds messages back itself.** A host that must remember which message waits for which
  sync will one day forget. Every message waits for the term, vote and provenness that it states;
  only an acknowledgement also waits for the log. So a read is confirmed while a sync is under way.
- **No message just to announce a commit.** Only the owner answers anyone, so followers can hear of
  it with the next append or heartbeat. A commit among three is four messages, and a test counts them.
- **"Needs a snapshot" repeats.** The first interface had the host report a failed stream. A lost
  last chunk is a failure that the host may never see, so the core asks again each election timeout
  and the call was dropped.
- **A snapshot is good from anyone.** It holds only committed entries. That lets a recovering
  replica take one from a follower, with no second mechanism.
- **The leader cannot remove itself.** Allowing it needs a leader that is not a voter, and a
  non-voter that may stand. A transfer first costs one more election and removes both cases.

**What went wrong.** Two faults were found by rereading, after the storm had passed. A candidate's
timeout ran while its own vote was still being synced, so a disk slower than the timeout could hardly
win. And a follower acknowledged its own commit index unasked, on the grounds that every leader has
it. After an operator's vouch that can be false, and the broken invariant would have stopped the
leader, not the stale follower.
