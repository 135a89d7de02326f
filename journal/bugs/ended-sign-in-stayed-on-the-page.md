# A sign-in that had ended left its holder's affairs on the screen

**Found by** separately run tests of the pages and of the stream.

**How it showed.** After a revocation, a bidder's page still showed their name, limit, maximum and invoice. A star that was then pressed reached their list at the next sign-in. Staff's pages kept all that they had drawn.
After a renewal that got 400 or 403, the JavaScript client showed an outbid bidder as leading, and then as the winner.

**Cause.** Each part of a page had to hide its own facts, and few did. The client took only a 401 for a sign-out, and stamped the last standing on each new version.

**Fix.** `endSignIn` empties the page and [loads it again as nobody's](../acting-on-what-was-seen.md#when-a-sign-in-ends). That erases the bidder's unread news and unsent stars in the sale. Staff's pages check their token every 15 s while they are in sight.
The client holds no standing from sending a token until it is taken, and any refusal of it signs the stream out.

**Cost.** Revoking everyone has every open page load once. A form that staff were filling in is lost when their sign-in ends.

**Test.** `clients/web/e2e/leavings.js`, and "a renewal that gets…" in `stream.test.js`.
