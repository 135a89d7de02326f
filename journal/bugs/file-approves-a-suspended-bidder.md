# A first list approved a bidder whom staff had set back to pending

**Found by** a separately run test of imports.

**How it showed.** The list was taken without a word.

**Cause.** Any pending status with no base counted as undecided.

**Fix.** It does only if staff have never written to the bidder.

**Cost.** A program that adds bidders as pending and approves them by file sends `edits=replace`.

**Tests.** `FilesAndEditsApiTest`.
