# After a vouch, a rebooted shard could wait for a member that it had removed

**Found by** reading.

**How it showed.** Only in a unit test. A shard that has had a vouch removes a dead member, and all its machines reboot before the directory has recorded that. They waited for the dead member until an operator vouched.

**Cause.** `Recovering.silent` awaits the directory's list if its index is above the newest log's. That index is lifted to the token's epoch, and a log's is not, so the list always counted.

**Fix.** The log's index is lifted to the epoch of its last term before the two are compared. It costs nothing.

**Why that is safe.** Within one epoch it is the rule that a cluster with no vouch has always had. A list of a later epoch is still awaited, however long the log. A list of an earlier epoch is
either contained in the log, or belongs to history that a vouch gave up. The list only ever adds members to wait for, and the model and the storms run with no list at all, so they needed no change.

**Test.** `RecoveryTest.aListedMemberIsAwaitedOnlyIfTheListIsLaterThanTheLog`. It replaces the test that pinned the bug, whose list had an epoch that the group's terms had never reached. Such a list must be awaited, and still is.
