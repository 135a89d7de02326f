# A pause waited for an import, and an extended lot refused one

**Found by** reading.

**How it showed.** While the rows of a long list moved, bids went on but a pause waited for seconds. A list was also refused if the old end
of a lot that it changed passed during the check, though a bid had extended the lot.

**Cause.** Every command but a bid waited, since its answer might show half a list. The earliest end was noted once, when its row was
checked.

**Fix.** In format 3 a pause goes ahead, and its answer counts the whole list's lots. A passed end refuses the list only if some lot of the
sale is overdue, or a new lot's end has passed.

**Cost.** None seen.

**Tests.** Two in `EditsDuringImportTest`.

**Left.** A resume is now let through as a pause is, and `ImportTwinTest` mixes both into its imports. Lists and other staff commands still wait for the move. They are delayed, and never wrong. With 150,000 new lots on a busy shared machine,
a pause took 31 ms and the command after it 4.7 s. A list would have to merge two orders of keys, and each command would have to move the rows that it
touches first. That was not tried. `EditsDuringImportTest` has it as an expected failure.
