# A bidder whose id held U+FFFD could bid, but not be declined

**Found by** separately run tests of access control and of the rules.

**How it showed.** Such an id was taken in bodies and tokens, and got 400 in every path. An id of 65 emoji was refused as over 128 characters.

**Cause.** Paths were decoded leniently, and then refused if they held the character that bad bytes turn into. Lengths counted UTF-16 units.

**Fix.** Paths are decoded strictly, and lengths count code points, as the ledger's do.

**Cost.** None.

**Test.** The odd ids in `StaffApiTest`.
