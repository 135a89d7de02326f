# A file lifted a decline that staff had made

**Found by** a separately run test of imports.

**How it showed.** Staff declined a bidder, the next list agreed, and the older list then approved them.

**Cause.** The rule asked what a file had last said, not who had made the decline that stood.

**Fix.** In format 3 a bidder records that a file declined them, and any status from staff clears that.

**Cost.** A decline from before the upgrade has no known author, so only staff can lift it.

**Tests.** `CrossingEditsApiTest.aFileLiftsOnlyADeclineThatAFileMade`.
