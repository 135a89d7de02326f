# On a busy lot, a client's raise by file was refused as if staff had corrected her bid

**Found by** a separately run attempt to break the fixes to imports. Those fixes brought it.

**How it showed.** A lot had been edited, and had over 500 events. A row that raised a maximum got `edited_meanwhile`.

**Cause.** Before format 5 only the history shows a lowered maximum. The search read 500 events, refusals included, and took a longer history for one with a lowering. It ran in new sales too.

**Fix.** It runs only in a sale that staff wrote to before format 5. `OlderLowerings` follows the lot's moves, which pass over refusals, and reads each lot once for a whole file, so it can afford 25,000 of them.

**Cost.** In a sale from before the upgrade, a file whose edited lots have over 25,000 accepted bids between them still gets the doubt, on those that have over 500.

**Test.** `FilesAfterUpgradeTest.aBusyLotTakesARaiseIfNothingWasCorrected`.
