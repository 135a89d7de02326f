# A dropped provider's ids fell to the house's first provider

**Found by** a separately run test of the fixes to tokens.

**How it showed.** A house dropped a provider with `ids=club-`. Its first provider's user `club-1001` then read the maximum of the club's 1001.

**Cause.** `ProviderIds` guarded only the prefixes in the gateway's own options. The directory [remembered the rest](provider-order.md), but
answered a gateway's claim with a bare yes.

**Fix.** The answer carries every prefix that the house has had, and the gateway refuses a subject that begins with a longer one than its
provider's own. No provider's token is taken before that answer, so no earlier verdict is cached.

**Cost.** None on a bid's path. Asking only once left [two gaps](prefixes-taken-late-and-early.md).

**Tests.** `TokensTest.aDroppedProvidersIdsFallToNobody` and `IdClaimTest.aGatewayIsToldThePrefixesOfDroppedProviders`.
