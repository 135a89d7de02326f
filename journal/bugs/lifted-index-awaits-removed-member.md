# After a vouch, a rebooted shard can wait for a member that it has removed

**Found by** reading. **Still open; no fix has been tried.**

**How it shows.** Only in a unit test. A shard that has had a vouch removes a dead member, and all its machines reboot before the directory has recorded that. They wait for the dead member until an operator vouches.

**Cause.** `Recovering.silent` awaits the directory's list if its index is above the newest log's. That index is lifted to the token's epoch, and a log's is not, so the list always counts. It can only add members to wait for, so nothing is lost.

**A fix.** Compare the epoch of the term first, and then the plain index. That shortens a wait on which safety rests, so it needs the model and the storms.

**Test.** `RecoveryTest.aRemovedMemberIsStillAwaitedIfAnOutdatedListHasALiftedIndex`.
