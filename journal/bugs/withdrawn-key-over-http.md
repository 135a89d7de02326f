# A withdrawn key worked for 15 minutes

**Found by** a separately run test of access control.

**How it showed.** On a gateway whose users had all signed in earlier, a token under a withdrawn key last worked 901 s later.

**Cause.** Only a token that missed the cache looked at the keys' age. It was then judged by the old keys, and cached for five minutes more.

**Fix.** Keys are refreshed on any use and on a timer, and a failed fetch is tried again after 10 s. A cached verdict remembers how
many withdrawals its provider had made, and lapses with the next.

**Cost.** After a withdrawal, each of that provider's tokens is verified once more.

**Test.** `TokensTest.aRememberedTokenLapsesWithItsKeyWhateverTokensAreInUse`.
