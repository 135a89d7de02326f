# A lot slipped between two others shared its end, and a withdrawn one dragged the timetable back

**Found by** reading, and by a separately run test of the clients.

**How it showed.** Lot 2, imported between 1 and 3, ended with 3. After a withdrawal and a pause, a new lot ended before those ahead of it, and
the same file with the same options was refused.

**Cause.** A new lot took the turn after the row before, whatever came next. A lot's turn was capped by its end, and a closed lot's end does not move with a pause.

**Fix.** A new lot that would not end before the sale's next one goes halfway to it, or is refused if that leaves under a second. It is marked, or
the next file would take half the gap for the sale's. A closed lot's turn moves with the sale.

A second test found that a new first lot, under the same `--first-close`, still shared its end. It has no lot before it to go halfway from, so the file is refused.
Looking at the sale's next lot, as a slipped lot does, also refused separate files that are meant to begin together; only the file's own rows count.

**Cost.** Five lots or more in one gap of 30 s need `--gap`, or times of their own. A closed lot whose end was given before format 3 keeps the old cap.

**Tests.** `ReimportApiTest` and `TimetableTest`.

**Rejected.** Moving the later lots changes times that bidders have seen, which only `--gap` may do.
