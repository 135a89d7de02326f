# A new lot closed out of turn

**Found by** a separately run test of imports.

**How it showed.** It ended a day before the row above it, if that had its own time. After a pause, a gap put it before the others, and a
later first close widened its gap by the pause.

**Cause.** The timetable did not carry on from an own time, and it mixed ends as staff gave them with ends that a pause had moved.

**Fix.** In format 3 each lot notes the sale's total shift when its end is given. The timetable works from that end plus later shifts,
without extensions. A lot that stays where it is keeps its given end, so a repeat changes nothing.

**Cost.** One more read for each row, in a sale that has been paused.

**Tests.** `TimetableTest`. `ReimportApiTest` had expected 55 s between two lots under a gap of a minute, and now expects the minute.

[A lot slipped between two others](slipped-lot-shared-its-end.md) was a separate bug.
