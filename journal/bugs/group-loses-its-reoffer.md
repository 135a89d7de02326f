# A file split a group whose first lot had been offered again

**Found by** a separately run test of imports.

**How it showed.** The same file and options moved the second lot a minute after the re-offer.

**Cause.** A member counted only once its row was staged, and a re-offer that stays in place has none.

**Fix.** The row of the lot that it replaces stands for it.

**Tests.** `TimetableApiTest`.
