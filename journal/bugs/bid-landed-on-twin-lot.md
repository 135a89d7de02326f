# A client's bid landed on the twin of its lot

**Found by** a separately run test of imports.

**How it showed.** A spreadsheet saved lot 1.10 as 1.1, and the client bought spanners for a lathe.

**Cause.** A catalogue's row is checked against its twin by its title. A bid has no title, and was not checked at all.

**Fix.** The gateway marks a lot or bidder that a spreadsheet may have written as a number, and the ledger refuses the file if the sale has another spelling of it. A cell of text, an apostrophe, a paddle, or a `1.10` elsewhere in a CSV's column settles it.

**Tests.** `FilesAndEditsApiTest.aBidIsNotPlacedOnATwinOfItsLotOrClient`.
