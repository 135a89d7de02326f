# The same options were refused after staff had parted a group

**Found by** a separately run test of imports.

**How it showed.** Staff moved the end of a group's second lot, and the same file, first close and gap got 422. If they had moved the first lot, the second silently moved after it.

**Cause.** "The same options" was judged by whether they gave the lot the same end as before. In a group that end depends on the other lots, so the edit itself changed it.

**Fix.** A lot remembers the first close and gap that laid it out. If they are the same again, the file neither undoes an end that staff gave, nor spreads one through a group.
A new first close lays the group out together again.

The first attempt kept the turn of its row instead, which an inserted row changes, as a separately run test showed. It also forgot that turn when a lot left its group. The property test showed that this brought the refusal back.

**Tests.** `TimetableAndEditsPropertyTest` and `TimetableApiTest.theSameOptionsLeaveAGroupThatStaffHaveParted`.
