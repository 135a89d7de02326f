# A second tab gave up the first tab's waiting bid, while the first went on sending it

**Found by** a separately run test of the bidder's page.

**How it showed.** One tab said "Sending" and the other "no longer being sent". The bid was placed in three tries of four.

**Cause.** A new tab took every stored bid for one that an earlier visit had left.

**Fix.** The sending tab holds a Web Lock on the bid, and another takes the bid over only once it has that lock. It then marks the
stored bid, which the sender checks before each attempt.

**Cost.** Pages served without TLS have no locks. There a second tab still gives the bid up, and both now say so.

**Tests.** outbox.test.js; in the browser, "a second tab leaves the first tab's waiting bid alone".
