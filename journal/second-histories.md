# The guards against a second history

A copy of a data folder has the cluster's id, and a vouch keeps the id, so the id alone cannot stop a second history within one cluster. [The manual](../docs/consensus.md#second-histories) lists the guards. These are their exact conditions in 0.7.0.

## The guards

- **A node runs elsewhere, and then returns to its old disk and witness.** Each start that cannot trust its disk begins a higher *generation*. Peers remember the newest and ignore an earlier one, which then becomes unproven.
- **Two processes have one name.** Generations tell them apart. Peers keep to the first until it has been silent for 1 s, and the directory tells the second to stop.
  If they advertise one address too, the one to which it does not lead stops. Each ledger dials its own address every 3 s to find out.
- **A virtual machine is put back with its memory, and so with its witness.** Peers remember how many batches each node has synced, and a node that reports fewer becomes unproven. So does one whose monotonic clock has lost 500 ms, plus 0.1% of the time since a peer last heard it.
  A suspended machine looks the same. A copy of a witness speaks for nothing, nor does one from an earlier start.
- **A node has been stopped or paused for 10 s.** It may have missed a vouch, or a peer's return to a snapshot, so it becomes unproven, except in the shards where it makes a quorum with fellows that have run ever since they heard it go, or since the shard took them back while it was away.
  It waits 3 s for their word, counted from when it reaches any ledger.
- **Nodes that a vouch named as lost are still running.** An owner that reads the vouch's fence in the archive becomes unproven. The vouch first notes there that their logged absences no longer hold, which one without the archive cannot.
- **Former members return on old disks that name none of today's nodes.** The directory's owner keeps calling the nodes that hold no replica, and a starting node listens for 1.5 s before it uses the second way.
  That fails if no call arrives in time, unless the archive or the nodes' notes show that the disks are old.
- **Another log contradicts what a replica has committed.** The replica takes nothing from it. If that log has a later epoch, a vouch gave this disk up, so the node stops and its next start sets the folder aside.
