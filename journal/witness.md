# The witness is one random number

**Problem.** A disk restored from an old copy looks current from the inside, so every start is
unproven. If that held for an ordinary crash too, two crashed replicas of three could not vote until
the third answered. The witness is a record outside the data folder, in memory that outlives the
process but not a reboot, which lets a node see that its disk has forgotten nothing.

**First design, on paper.** The witness would hold the disk's id, which replicas were proven, a
lineage id renewed at each unproven start, and a count of syncs. Writing it down showed two holes.

- A count does not identify a history. Copy the folder while batch 8 is written but not yet
  witnessed; go back to a copy that ends at 7, which is legitimate; write a different batch 8; go
  back to the first copy. The count matches and the contents do not.
- Several words cannot be updated at once in a mapped file, so a kill between two stores leaves a
  mixture to reason about.

**Chosen.** Each synced batch carries a random 64-bit mark, and the witness holds the last one. The
disk is trusted if its log contains that mark. That one test covers the disk's id (another disk lacks
the mark), the lineage (a fork has other marks) and the count (an older copy ends before it). It is a
single aligned store on the bid's path. What was proven lives in the log, where the mark covers it.

Three orderings matter, and the code states each.

1. The witness is written after the sync and before anything that depends on it is released.
2. At an untrusted start, every replica's "I am unproven" goes into the first batch. Otherwise the
   witness would speak for a disk on which some replica still claimed to be proven.
3. At a trusted start the log may be one batch ahead of the witness, and the node is about to
   acknowledge that batch's entries with no new sync. The witness is moved up first. The first
   version missed this; it was found by rereading, not by a test.

**A hole found by reading.** The witness was first filed under the data folder's path alone. A node
that ran for a while in a second folder, and was then started on the first, met a witness that matched
its old disk. It is now filed under the node's name and address too, and both copies must agree. The
name alone would be safe, but two clusters on one machine would keep spoiling each other's.

**What it does not cover.** A node that changes both folder and address, or machine, and then returns to
the old ones with no reboot between: its peers catch that, by its [life](lives.md). And a virtual machine restored together with its memory, which [peers catch if they have heard it since](bugs/restored-with-its-memory.md).
