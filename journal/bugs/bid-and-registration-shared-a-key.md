# A bid and a registration could share a key

**Found by** a separately run test of the rules.

**How it showed.** Both were applied, where the second should have been `key_reused`.

**Cause.** Their keys are in two tables.

**Fix.** In format 3 each looks in the other's too. A registration's key joins the bidder's hashes in memory. A sign-in link's key is passed
over, since it is not among them, and a replica's answer must not depend on its cache.

**Cost.** A second look-up for a bid whose bidder's hashes are not in memory, where there was one.

**Tests.** `RefusalsTest.aBidAndARegistrationCannotShareAKey`.
