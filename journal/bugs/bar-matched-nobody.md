# A bar with a pasted space was confirmed and matched nobody

**Found by** a separately run test of known limits.

**How it showed.** A bar, a revocation and an erasure of `"ann "` all got 200. But `ann` bid on, her token worked, and her name stayed.

**Cause.** Ids are compared exactly. These three requests may name someone whom Gavel has never seen, so nothing could say that the id was unknown.

**Fix.** An id with spaces or invisible marks around it gets 400, unless the body has `"exact_id": true`. Stripping it in silence would hit the wrong person where both ids exist,
and refusing it outright would leave such a bidder beyond any bar.

**The fix refused retries too.** A separately run test found that a key which 0.5.0 had answered for such an id got 400 after the upgrade. The gateway checked the id before anyone had looked at the key.
A keyed request now goes to the directory marked `only_retry`, and gets its first answer or else the 400. Reading the house's history at the gateway would have needed no new field, but takes as long as the history. In mid-upgrade such a request gets 503 `upgrading`.

**What is left.** Any other mistyped id is still confirmed, since a house may bar a stranger in advance.

**Tests.** `HouseApiTest.anIdWithAPastedSpaceIsRefusedUnlessThatIsMeant` and the next, and `RevokingTest`.
