# Settlements' sequences and the receiver's cursors counted other houses' closes

**Found by** reading, and then shown by a separately run test of access and deployment.

**How it showed.** One house worked out that another had closed exactly 37 lots.

**Cause.** The webhook carried the shard's place in its outbox, and a page's `next` was a row number in the whole table.

**Fix.** The webhook's `sequence` counts within the sale, and the cursor counts the sale's own rows.

**Cost.** Two sales now have the same sequences; they only ever ordered a settlement and its corrections. A sale with closes from before the upgrade goes on from the shard's count.

**Tests.** `LostHistoryTest.sequencesCountWithinASale` and `ReceiverTest`'s paging.
