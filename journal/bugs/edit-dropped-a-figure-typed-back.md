# Edit entry dropped a figure that was typed back

**Found by** a separately run test, in Chromium.

**How it showed.** An admin saved a reserve of 90 for 900, and the gateway froze. They typed 900.00 back and saved. The dialog closed, and the reserve was 90.

**Cause.** The form sends only the boxes that differ from what it first showed, so the second save was empty. The bidder's form had a guard against this, and the lot's did not.

**Fix.** Both use `doubtGuard`. After a save in doubt, only the same edits can be sent again, and anything else needs a freshly read form.

**Cost.** The correction is typed twice.

**Test.** "a correction after a save in doubt is not dropped as no edit", in `clients/web/e2e/saves.js`.
