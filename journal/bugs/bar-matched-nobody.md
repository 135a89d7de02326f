# A bar with a pasted space was confirmed and matched nobody

**Found by** a separately run test of known limits.

**How it showed.** A bar, a revocation and an erasure of `"ann "` all got 200. But `ann` bid on, her token worked, and her name stayed.

**Cause.** Ids are compared exactly. These three requests may name someone whom Gavel has never seen, so nothing could say that the id was unknown.

**Fix.** An id with spaces or invisible marks around it gets 400, unless the body has `"exact_id": true`. Stripping it in silence would hit the wrong person where both ids exist,
and refusing it outright would leave such a bidder beyond any bar.

**What is left.** Any other mistyped id is still confirmed, since a house may bar a stranger in advance.

**Test.** `HouseApiTest.anIdWithAPastedSpaceIsRefusedUnlessThatIsMeant`.
