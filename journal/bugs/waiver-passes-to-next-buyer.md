# Adjust gave one buyer's waived premium to the next

**Found by** a separately run attempt to break the fixes to the staff pages. One of those brought it.

**How it showed.** An admin waived a buyer's premium. Later they typed another paddle into Adjust, and that buyer was invoiced 1,000 in place of 1,288.

**Cause.** The dialog filled in a waived charge as 0, so that a second adjustment would not put it back. It did so whoever the buyer was.

**Fix.** Typing a paddle empties those boxes, unless the admin has typed in them.

**Tests.** The browser test "a second adjustment shows and keeps a waived premium".

The same test found that a waiver in an after-sale was still put back by the next adjustment, since the dialog compared it with a close that had no premium. That is filled in as 0 too. Only that test's script shows it.
