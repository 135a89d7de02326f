# A far clerk's timely command lost to the end

**Found by** a separately run test.

**How it showed.** A clerk read a lot twice a second through a gateway in another region, which had no bidders in the sale. Their pause, withdrawal and save were each read 113 to 130 ms before the end, and the lot sold.

**Cause.** Only bidders made a gateway a guest, so no close waited for it.

**Fix.** A gateway asks for the lease once it has answered the sale's clerk or admin, if the owner is over a long link. The answer shows that the sale is their house's.
Nearer cells are left out, since staff's tools would make every gateway a guest everywhere.

**Cost.** For five minutes after such a request, that shard's closes wait one round trip to the clerk's gateway. For 10 s that gateway also counts as a way in to the sale, as it does for a bidder.
A clerk whose only contact in five minutes is the command itself can still lose. One who only watches is [awaited as a reader](far-readers-first-bid-was-refused.md).

**Test.** `DatedStaffApiTest.aFarClerksReadAsksForTheLease`.
