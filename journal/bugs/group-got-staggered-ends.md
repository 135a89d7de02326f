# A first close gave a group different ends

**Found by** a separately run test of imports.

**How it showed.** One chair of a pair was passed while the other was still extending.

**Cause.** The timetable ignored groups.

**Fix.** A lot with no time takes the end of its group. Its own turn passes unused, so every other lot ends when it did before. If that would move a published lot earlier, the row is refused.
A time in one of a group's rows serves the others, and two names that differ only in case are refused.

**Tests.** `TimetableApiTest.aGroupEndsTogetherHoweverItIsMoved`, `TimetableApiTest.aPublishedLotDoesNotJoinAGroupThatEndsSooner`.
