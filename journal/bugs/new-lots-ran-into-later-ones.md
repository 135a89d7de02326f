# A file of only new lots could close among later lots

**Found by** an earlier check of the timetable.

**How it showed.** With its own first close and gap, such a file was taken where any other was refused.

**Cause.** The check began only after a row for a lot that the sale had.

**Fix.** It also begins at the file's first close.

**Cost.** None.

**Tests.** `TimetableApiTest.aFileOfOnlyNewLotsDoesNotRunIntoLaterOnes`.
