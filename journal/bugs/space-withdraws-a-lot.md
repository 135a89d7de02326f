# A space withdrew a lot

**Found by** a separately run attempt to break the fixes to the console. One of those brought it.

**How it showed.** A withdrawal was refused because the lot had changed. The clerk went on typing the reason, and its first space withdrew a lot that had bids.

**Cause.** After a refusal the focus moves from the reason to the dialog's button, so that commands do not vanish into the box. A browser presses a button on a space, and the console let spaces through.

**Fix.** In a dialog, a space outside a box is not used, and the clerk is told. Enter still presses the button.

**Tests.** The browser test "a space in a refused withdrawal's reason withdraws nothing".
