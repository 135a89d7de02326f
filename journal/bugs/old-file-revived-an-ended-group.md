# An old file brought back an either/or group

**Found by** a separately run test.

**How it showed.** Staff ended a group, and entered plain bids. The old file had no row accepted, but the group was back, and a bid was dropped.

**Cause.** A row joined its group before it was weighed, and ending a group left no mark.

**Fix.** A row is weighed first. The client's cells on each lot keep the names of ended groups.

**Cost.** Ending a group writes a record for each of its lots.

**Tests.** `FileGateApiTest.anOldFileUndoesNoEdit`, `CarelessFilesApiTest.anEndedGroupComesBackOnlyIfStaffSaySo`.
