# Removing a house's first identity provider gave its bidders to the second

**Found by** reading, and then shown by a separately run test of access control.

**How it showed.** With the first provider dropped from the gateways' options, the second's user 1001 read the other 1001's maximum and email.

**Cause.** The first issuer in a list gives plain ids. A gateway keeps no state, so it could not know that the list had changed.

**Fix.** The directory records each house's issuers and prefixes. A gateway has its list confirmed before it takes any provider's
token, from a node's copy if nothing is new, so a restart needs no quorum. A prefix that follows from the order must be the recorded
one. One given with `ids=` is the operator's word, and is added. Old pairs are kept, so a prefix is never free again. A restore keeps them.

Demanding `ids=` on every later provider was the stateless choice. It would have broken lists that work today, and still let a
sole provider be replaced by another in silence.

**Cost.** A gateway with providers waits up to 5 s at its start for a ledger. The first list is recorded only once every ledger
knows format 3; until then providers' tokens get 503 on upgraded gateways. What a list meant before this version is unknown, so it
must not be changed in the same step as the upgrade.

**Tests.** `IdClaimTest`, and `GatewayTest.aGatewayWhoseProvidersIdsHaveChangedDoesNotStart`.
