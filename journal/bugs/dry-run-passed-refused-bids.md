# A dry run passed bids that the import refused

**Found by** a separately run test of imports.

**How it showed.** For a client whom the house had approved, and who had not registered, it missed `own_lot` and `over_limit`.

**Cause.** Such a client was checked as an unknown hand in the room, to avoid registering them.

**Fix.** From format 5 an approved copy of them is checked.

**Tests.** `FilesAndEditsApiTest.aDryRunChecksAClientWhomOnlyTheHouseKnows`.
