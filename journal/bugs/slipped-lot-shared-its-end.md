# A lot slipped between two others shared its end, and a withdrawn one dragged the timetable back

**Found by** reading, and by a separately run test of the clients.

**How it showed.** Lot 2, imported between 1 and 3, ended with 3. After a withdrawal and a pause, a new lot ended before those ahead of it, and
the same file with the same options was refused.

**Cause.** A new lot took the turn after the row before, whatever came next. A lot's turn was capped by its end, and a closed lot's end does not move with a pause.

**Fix.** A new lot that would not end before the sale's next one goes halfway to it, or is refused if that leaves under a second. It is marked, or
the next file would take half the gap for the sale's. A closed lot's turn moves with the sale.

A second test found that a new first lot, under the same `--first-close`, still shared its end. It has no lot before it to go halfway from, so the file is refused.
At first only the file's own rows counted, since looking at the sale's next lot also refuses separate files that are meant to begin together. But that
is a second reading, so it is now refused too, and a gap says that it is meant. A third test found that a later first close put the new lot after the
next one in the file, which is refused as well. A mark in the command turns both checks on, so older log entries apply as they did.

A file that has a gap, or whose lots follow all of the sale's, gets the times that its options state, even if other lots have them. That has one reading.

**Cost.** Five lots or more in one gap of 30 s need `--gap`, or times of their own. A closed lot whose end was given before format 3 keeps the old cap.

**Tests.** `ReimportApiTest` and `TimetableTest`.

**Rejected.** Moving the later lots changes times that bidders have seen, which only `--gap` may do.
