# New lots before a group's later member closed out of order

**Found by** a separately run test of imports.

**How it showed.** Of three new lots, two ended with or after the lot that followed.

**Cause.** Room was measured to the next lot, which ends earlier, with its group.

**Fix.** Such members are stepped over.

**Failed attempt.** The look for the next lot included its own id, which had never mattered for a new one, so the first fix stood still.

**Tests.** `TimetableApiTest`.
