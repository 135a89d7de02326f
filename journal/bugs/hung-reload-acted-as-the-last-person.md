# While a reload hung, a page acted as the person before

**Found by** a separately run test of the pages, with the gateway that had served them frozen.

**How it showed.** After an admin had signed out, Back brought her page out of the browser's cache, and a pause was recorded as hers. On a shared tablet, Bob
opened his link in Ann's tab, and his tap was her bid.

**Cause.** Both only asked for a reload, and the old page lives until that is answered. [The same mistake](sign-out-went-on-bidding.md) had been fixed for sign-out alone.

**Fix.** Every change of person goes through `leave`, which drops the token and replaces the page before it reloads. By reading, a link was ignored altogether in an open
staff tab, and in a bidder's that was still loading. Those leave too.

**Cost.** None.

**Tests.** In the browser, "a staff page that must load again first stops acting for anyone" and "a new link stops the page at once, though its reload hangs".
