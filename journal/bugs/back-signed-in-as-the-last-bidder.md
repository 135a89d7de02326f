# After Back, a link's button signed in as the last bidder

**Found by** a separately run test of the pages in Chromium.

**How it showed.** Bob opened his link in Ann's tab, pressed Back, which changed nothing on the screen, and then "Sign in on this device". His tap was Ann's bid.

**Cause.** The link is read from the address after the press. Back had taken it away, so the page went on with the saved token.

**Fix.** If the address changes while the button waits, the button goes and the page loads again.

**Cost.** None.

**Test.** "Back from a link leaves no button that would sign in as the last bidder", in `clients/web/e2e/delays.js`.
