# Either/or cells that named the other lot bought both

**Found by** a separately run test.

**How it showed.** Lot 1's row said 2, and lot 2's said 1. That made two groups of one lot, and the client was sold both.

**Cause.** Nothing looked at a group's size.

**Fix.** `ListedGroups` refuses a new group that binds nothing, if its client has other rows or its name is a lot's.

**Cost.** Such a file must be corrected.

**Tests.** `CarelessFilesApiTest.aGroupThatBindsNothingIsRefused`, `CarelessFilesApiTest.aGroupMaySpanTheLaterPartsOfAFile`.
