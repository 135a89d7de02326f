# Signing out of a device left it signed in to other sales

**Found by** a separately run test of the pages and the Java client, over faulty links.

**How it showed.** One token opened two sales in two tabs. After "Sign out of this device" in one, the other still placed a bid.

**Cause.** Tokens are saved by sale, and only the present sale's was removed.

**Fix.** Every sale's is removed, and the dialog says so. Removing only equal tokens would miss sign-in links, which give another for each sale.

**Cost.** A bidder who signs out needs a new link for each of their sales.

**Tests.** "a sign-out reaches the tabs of other sales", in `clients/web/e2e/delays.js`.

A separately run test of this fix saw a bid that waited in another sale's tab given up with no warning. The dialog now always says so.
