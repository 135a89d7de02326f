# In an upgrade with a dead ledger, new gateways refused every provider's token

**Found by** a separately run test of identity providers.

**How it showed.** One ledger died before its turn in a rolling upgrade from 0.3.0. The upgraded gateways were ready, but answered all providers' tokens with 503 for 60 s,
and lots closed on those bidders.

**Cause.** A gateway takes no provider's token until the directory confirms its list, and the directory could not record a list until the dead node was given up.

**Fix.** While nothing can be recorded and nothing has been, nothing can conflict, so the directory confirms the list. Gateways go on asking, and it is recorded later.

**Cost.** Until then a change of providers is as unguarded as in 0.3.0. The changelog already says not to make one during the upgrade.

**Test.** `IdClaimTest.aListIsConfirmedThoughNotRecordedUntilTheUpgradeIsComplete`.
