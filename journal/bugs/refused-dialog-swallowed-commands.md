# A dialog that stayed open swallowed commands

**Found by** a separately run attempt to break the fixes to the pages and clients.

**How it showed.** X was refused with "The lot has changed". Half a second later B, F and H went into its number box, and vanished with no word.

**Cause.** The console took any box for a place where letters belong.

**Fix.** A command's letter in a box for figures is logged as not done, and locks the console until Escape. The reason's box had the same fault, so a refusal moves the focus from there to the confirming button.
Escape from such a dialog also showed an older warning, such as that the page had only just loaded. It now names the dialog.

**Limit.** G's box takes letters, since lot numbers have them, and keeps the focus so that a mistyped number can be put right.

**Tests.** `e2e/unseen.js`: "commands typed into a refused dialog's boxes are reported".
