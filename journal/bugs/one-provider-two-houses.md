# Two houses on one issuer and audience became one

**Found by** a separately run test of access control.

**How it showed.** With the guide's line copied for each house, south's admin signed in to north, and read its reserves.

**Cause.** The first provider that a token named was taken.

**Fix.** Such a list is refused at start, and a token whose audiences name two houses gets 401.

**Cost.** None for a setting that ever worked.

**Test.** `TokensTest.oneTokenIsNeverGoodInTwoHouses`.
