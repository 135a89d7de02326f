# Edits made while a list was checked were undone or ignored

**Found by** a separately run test of imports.

**How it showed.** A limit cut to 1.00 during the check became 5,000. A lot whose row had been unchanged differed from the file after a 200.
The counts also missed a bidder who registered meanwhile.

**Cause.** Only rows that changed a lot were checked again, and bidders only for their paddles.

**Fix.** In format 3 any write by staff to a listed lot or bidder since the list began refuses it, by [revision](../revisions.md). A row
whose bidder registers is counted again.

**Cost.** One more look-up for each bidder who bids while a list of bidders is checked.

**Tests.** `EditsDuringImportTest`.
