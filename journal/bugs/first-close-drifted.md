# Repeating an import with the same first close moved the lots each time

**Found by** a separately run test of imports.

**How it showed.** With a first lot that had its own time, lot 2 ended an hour later after every import.

**Cause.** The shift was measured from the first row, which did not take it.

**Fix.** In format 3 it is measured from the first row without a time of its own, against the turn that this row would get.

**Cost.** None seen.

**Tests.** `TimetableTest`, which imports every file twice.
