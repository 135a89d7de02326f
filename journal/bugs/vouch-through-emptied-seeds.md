# A vouch through emptied seeds dropped sales that other disks held

**Found by** a separately run test of the operator's tools, following the runbook.

**How it showed.** The three seeds of six ledgers lost their disks, and were started empty. `gavel vouch` saw only them, gave no warning of a lost quorum, and let the directory go
on from a member that was behind. Sales in intact shards answered 404. Their hidden lots still closed, and were booked against the lots that staff had entered again.

**Cause.** An empty node copied the directory only from its seeds, which were all empty. The command learns of other nodes from a copy, so it knew of no members, and each of its
guards held for want of anything to compare.

**Fix.** Four small ones, each of which closes a way of judging from too little:

- An empty node that is not told to found also copies from a ledger that has a copy and calls it.
- The command follows newer copies until they name no further node.
- It refuses if no node that answers knows the members.
- If the directory has lost its quorum, it waits for every node that holds any replica, or for that to be named as lost.

**Cost.** Such a vouch now needs an account of every node. Only an empty node copies from a caller: one with data could be led into a rehearsal's later epoch.

**Tests.** `VouchTest.emptiedSeedsCopyTheDirectoryFromCallersOnceAnOperatorInvitesThem` and two cases in `VouchingTest`, which failed before. The command's second round has no test of its own.
