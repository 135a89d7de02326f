# The Java client said "not recorded" of a request that was carried out

**Found by** a separately run test of the clients, with one gateway frozen and no quorum at the other.

**How it showed.** `bid` returned `no_quorum` for bids that led their lots after the thaw. Behind a balancer's 504, so did a withdrawal.

**Cause.** Doubt was gathered from each round's result. An attempt that outlived its round, or was cancelled, was no round's result. And only Gavel's own
`outcome_unknown` counted as doubt among answers.

**Fix.** `Attempts` notes doubt from every ending, and a cancelled attempt ends as unanswered. Any 5xx leaves doubt unless its code says that nothing was recorded.

**Cost.** More `IOException`s once patience is out. A final 401 after an attempt in doubt is still returned as it is; as the API's page says, it settles nothing.

**Tests.** `GavelClientTest.aCopysRefusalDoesNotHideThatTheFirstAttemptWentUnanswered` and `aLaterRefusalDoesNotHideAProxysTimeout`.
