# Restoring the directory's cell erased a sale of the healthy cell

**Found by** a separately run test of 0.7.0.

**How it showed.** A sale was made in one cell in the last 0.2 s before the other, which had the directory, was lost. It traded all through the outage by its gateway's cached route.
After `gavel vouch --lost-cell` it got 404, as did its receipts' retries. Another house could take its id, and its open lots still closed and were charged.

**Cause.** A placement is answered once it has committed, before the archive or any copy has it. Nothing compared the recovered directory with the shards.

**Fix.** [Each shard's owner reads its sales out to a recovered directory](../asking-the-shards.md#which-sales-there-are), which places and denies no unknown id until all have.

**Test.** `RandomLostCellTest`, of which three seeds in six failed so.
