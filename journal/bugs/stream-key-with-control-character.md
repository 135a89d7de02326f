# The stream took a key that could not be retried over HTTP

**Found by** a separately run test of access and limits.

**How it showed.** A bid whose key held 0x0b, 0x1f or 0x7f was taken on the stream, and its retry over HTTP got 400.

**Cause.** The stream checked only a key's ends. **Fix.** It refuses what a header cannot carry.

**Test.** `StreamInputTest.aKeyThatAHeaderWouldChangeIsRefused`.
