# A test of a known bug passed when its set-up failed

**Found by** a second reading of the browser tests.

**Cause.** `expectedToFail` accepted any failed assertion, and every wait for words on a page is one. A test passed even if its bidder never signed in.

**Fix.** A test sets the scene and returns its check. Only that check may fail.

**Tests.** `clients/web/test/expected-failure.test.js`.
