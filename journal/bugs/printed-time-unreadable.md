# A time that Gavel printed or exported could not be read back

**Found by** a test written to check that it could, and by reading.

**How it showed.** A dry run prints `1 July 2030 19:00:00 BST`, which was refused as no time. An export has a lot's end as bids and pauses have left it, which counted as a change to its entry.

**Cause.** Only UTC and GMT could follow a time. An end was compared only with the one that staff had given.

**Fix.** A zone's short name may follow, and must agree with the zone in which the time is read, as a heading's must. A cell that has the end in force changes nothing.

**Tests.** `NothingDroppedTest.whatADryRunPrintsCanBeReadBack`, `TimetableApiTest.anExportIsReadBackWhateverHasBecomeOfItsLots`.
