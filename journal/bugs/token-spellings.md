# A token had any number of spellings, and they filled the receiver's heap

**Found by** a separately run test of access control.

**How it showed.** A bidder's token, followed by up to 8,000 characters that are not Base64, was good. 28,700 spellings ended the receiver.

**Cause.** Nimbus skips such characters in a signature, and the cache of verified tokens counted entries, not bytes.

**Fix.** A token must be three parts of Base64url, and its signature must encode back to itself, which also covers the spare bits of the
last character. The cache is weighed, at 48 MB.

**Cost.** A provider that pads its tokens with `=`, which RFC 7515 forbids, now gets 401.

**Test.** `TokensTest.aTokenHasOneSpelling`.
