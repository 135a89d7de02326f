# A second bar was ignored after an empty cell

**Found by** a separately run test of imports.

**How it showed.** On Stop said yes, staff approved the bidder, the next list was blank and the next said yes. He could bid.

**Cause.** Only a written no ended a bar.

**Fix.** An empty cell under Barred ends it too. Neither lifts a decline.

**Tests.** `FilesAndEditsApiTest`.
