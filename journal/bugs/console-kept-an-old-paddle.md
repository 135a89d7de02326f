# The console showed an old paddle and an old reserve

**Found by** a separately run test of the staff pages.

**How it showed.** After Alice moved from paddle 11 to 99, her bids still showed as paddle 11, which was now Dave's. A reserve lowered from
£500 to £300, and still not met, showed as £500 a minute later.

**Cause.** Registrations were cached for the life of the page. Neither change gives the lot a version or the sale an edition.

**Fix.** The console reads the leader's registration with every entry, and reads both again when the sale's
[revision](../revisions.md) moves, which it already polls each second. A new edition for a lowered reserve was rejected: every bidder's
page would read the lot again, and learn that a secret reserve had moved.

The same poll reads the entry again while it is behind the lot's state. An old answer that replaced a newer one used to leave the leader as
"…" until the next bid, which matters now that the hammer waits for a name.

**Cost.** One more read for each bid that a console shows.

**Test.** `clients/web/e2e/keys.js`.
