# A tab saved times and amounts in a zone or currency that the sale no longer had

**Found by** a separately run test of two members of staff in a browser.

**How it showed.** After a colleague corrected the zone, an import closed lots five hours early. After GBP became JPY, a limit of 50000 was saved as 5,000,000.

**Cause.** The page read what was typed by the terms that it was drawn with, and then fetched a fresh revision to base the write on. So the ledger's check of units could never fire.

**Fix.** The fetch of that revision also compares the currency, zone and kind with those drawn, and refuses. Adding a bidder now names a revision too.

**Cost.** The page must be reloaded.

**Test.** "a tab that was drawn in another currency or zone saves nothing", in `clients/web/e2e/crossings.js`.
