# A page went on bidding after "Sign out"

**Found by** a separately run test of the bidder's page.

**How it showed.** With the gateway that served the page frozen, both tabs stayed live and their bids were accepted. A tab that
was still loading missed the sign-out altogether.

**Cause.** Signing out cleared the storage and reloaded, and the old page lives until a reload is answered. A loading tab read the
token to compare with after its wait.

**Fix.** The page drops its token and replaces its content before it reloads, in every tab, and staff pages do likewise. A loading
tab compares with the token that it used.

**Cost.** None.

**Tests.** In the browser, "a sign-out needs no network" and "a sign-out reaches a tab that is still loading".
