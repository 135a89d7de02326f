# A valid sign-in link left its bidder watching

**Found by** a separately run attempt to break the fixes to the pages and clients. The cookie that names a device's last bidder brought it.

**How it showed.** Bob signed in at one gateway while another, which held Alice's token, was out of the browser's reach. Alice then opened her link there again, and was not signed in or told why.

**Cause.** A link counted as a sign-in only if its token differed from the saved one. Hers did not, so the cookie still named Bob, and the page ended her sign-in as a stale one.

**Fix.** Any link that is accepted is a sign-in, and ends the last person's.

**Tests.** `e2e/identities.js`: "a link signs in again someone whose token was left at such a gateway".
