# A node that was vouched to be lost came back, and acknowledged entries that it did not keep

**Found by** a reading of the code, and shown on real processes by a separately run test of the operator's tools.

**How it showed.** After a vouch for two disks of three, one of them returned. It was readmitted, the status said healthy, and a new receipt
was then lost with a single disk.

**Cause.** A follower took anything below the start of its log as matching, since it was committed. But the vouch had given those
commits up, and the new leader was using their indexes again.

**Fix.** Terms never fall along a log. So a position before the log's start with a higher term, or one after the commit index with a
lower term, proves another history as surely as a mismatch does. Appends, snapshots and removals are all checked, and
ignored if they conflict. Epochs say which side is right. If the other is in a later one, the node stops and sets its folder aside.
Otherwise it logs the stray and goes on, so a sound node is never stopped by a wrong one.

**Cost.** Two comparisons for each append. One more restart for such a node.

**Tests.** `VouchTest` in `consensus`, and `AbsenceTest.aDiskWhoseCommitsAVouchGaveUpIsSetAside`.

**Wrong turn.** Sending the node a snapshot does not work: one below its commit index was skipped, and then acknowledged.
