# The console's U ended a colleague's later pause

**Found by** a separately run test of the pages in Chromium.

**How it showed.** S and U waited on a frozen gateway. An admin paused the sale and was told so. S then changed nothing, and U resumed the sale.

**Cause.** After its own pause the console read the newest revision, and based U on that. It covered any pause made just before or after S. S also
read afresh when the screen said paused, and so could undo a later resume.

**Fix.** Neither key names a revision that was read after it fell. It names the one on the screen, or if that is older, one more than the basis of the
console's own last pause or resume. A revision rises by one with each write, so that covers the console's own write if nothing came first, and never a
colleague's pause alone.

**Cost.** If staff save anything in the second before S, a U that is typed ahead is refused, and must be pressed again.

**Test.** "U does not end a colleague's pause, just before or after the clerk's S", in `clients/web/e2e/keys.js`.
