# A draft's 404 differed from a missing sale's

**Found by** a separately run test of the houses' connectors.

**How it showed.** The two had different words in `detail`, so a stranger could confirm a draft's id.

**Cause.** The shard refused the one, and the gateway the other.

**Fix.** The gateway gives both the same words over HTTP. The shard's answers are unchanged, so no format is needed.

**Test.** `HouseApiTest.aDraftReadsJustAsAMissingSale`.
