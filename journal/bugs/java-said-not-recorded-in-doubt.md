# The Java client said "not recorded" of a request that was carried out

**Found by** a separately run test of the clients, with one gateway frozen and no quorum at the other.

**How it showed.** `bid` returned `no_quorum` for bids that led their lots after the thaw. Behind a balancer's 504, so did a withdrawal.

**Cause.** Doubt was gathered from each round's result. An attempt that outlived its round, or was cancelled, was no round's result. And only Gavel's own
`outcome_unknown` counted as doubt among answers.

**Fix.** `Attempts` notes doubt from every ending, and a cancelled attempt ends as unanswered. Any 5xx leaves doubt unless its code says that nothing was recorded.

**Cost.** More `IOException`s.

The first fix left a final 401 alone, and a separately run test of it showed a withdrawal that was done and answered so. `call` now throws, and the pages
say that it may have been done. `bid` still returns the 401, since its caller has the key and must renew the token.

**Tests.** `GavelClientTest.aCopysRefusalDoesNotHideThatTheFirstAttemptWentUnanswered` and `aLaterRefusalDoesNotHideAProxysTimeout`.
