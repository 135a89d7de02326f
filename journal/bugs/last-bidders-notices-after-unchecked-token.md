# A stream went on with the last bidder's notices after another's `auth`

**Found by** reading, in a separately run test of access and limits.

**How it showed.** In a test of the gateway, a stream signed in as one bidder sent another's token, got `keys_unavailable`, and was then told that it had been outbid.

**Cause.** The stream stays signed in so that a renewal under a new key loses no notice. Nothing checked that the token was a renewal.

**Fix.** It stays signed in only if the token says that it is the same bidder's. That word is unverified, but can only keep what the stream had.

**Test.** `StreamSignInTest`.
