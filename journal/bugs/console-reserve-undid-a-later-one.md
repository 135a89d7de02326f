# The console's Lower reserve overwrote a later correction

**Found by** a separately run test of the pages in Chromium.

**How it showed.** The console showed £500 and its gateway froze. The clerk confirmed £400. An admin then saved £5,000, and the reserve ended at £400.

**Cause.** The dialog fetched its `based_on` when it opened, so a slow read gave it the admin's revision. Withdraw and Void did the same.

**Fix.** Each entry is kept with the sale's revision from before it was asked for, and a dialog names that of the entry on the screen when its key
fell. The summary's latest revision would not do: it can be ahead of the entry. After a correction the console reads both again before the dialog
closes, or the next would be refused for the clerk's own.

**Cost.** A correction takes two more reads. One that is begun in the second after a colleague saved the lot is refused.

**Test.** "L does not undo a reserve that the screen had yet to show", in `clients/web/e2e/keys.js`.
