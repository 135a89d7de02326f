# A restore from a backup reuses the epoch of one from the archive

**Found by** a separately run test of the operator's tools. **It is open.**

**How it showed.** A cluster was restored from the archive, booked nothing, and was restored from a backup within a minute. Both printed the same epoch. Versions could then repeat, though that was not checked.

**Cause.** Epochs follow the clock in steps of five minutes. A restore from a backup also reads the books and a note beside the file, and a restore from the archive leaves its epoch in neither.

**Why it is open.** It was found late, and no fix was attempted. `--after-epoch` avoids it.

**Test.** `testing/known-issues/restore_reuses_an_epoch.py`, which is run by hand, since it depends on the clock.
