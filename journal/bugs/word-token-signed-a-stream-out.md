# The letters "token" in a malformed message signed a stream out

**Found by** a separately run attempt to break the fixes to the pages and clients. The fix that makes a malformed sign-in end the last one brought it.

**How it showed.** A bid of `NaN` in the sale `coins-and-tokens` got `invalid`, and the next good bid got `unauthorized`.

**Cause.** A message that cannot be parsed was taken for a sign-in if those letters were anywhere in it.

**Fix.** It must have a field named `token`, however that is quoted, or the type `auth`. Looking for `"token"` in quotes would miss a client that leaves them out, and match a lot with that number.

**Tests.** `StreamSignInTest`.
