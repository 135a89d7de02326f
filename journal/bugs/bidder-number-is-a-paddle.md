# A file of bids headed "Bidder #" could bid for the wrong client

**Found by** following a lead from a separately run test of imports.

**How it showed.** Client 7 had paddle 8, and client 8 had paddle 7. A row with 7 under `Bidder #` was placed for client 7, though many houses call a paddle a bidder number.

**Cause.** Headings are matched without their punctuation, so that one was `Bidder`. `Bidder No` was already unknown, and asked about.

**Fix.** If that column has only numbers and there is no Paddle column, the file is asked about too. The sale is not consulted, so one file is read alike in every sale.

**Cost.** A house whose ids are under that heading must map it once.

**Test.** `FilesAndEditsApiTest.aBiddersNumberMayBeAPaddle`.

A separately run attempt to break it found that `Bidder №`, `Bidder (#)` and the like still passed. Any number sign after the word now counts. It also found [a denied retry](bid-file-retry-denied.md).
