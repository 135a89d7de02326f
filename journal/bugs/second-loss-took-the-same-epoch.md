# A cell that was lost twice in five minutes came back as if nothing had been lost

**Found by** a separately run test of 0.7.0.

**How it showed.** Both vouches printed the same epoch. After the second nothing was paused, a lot's version fell, and a lot for which one bidder had a receipt at 500 was charged to another at 5.

**Cause.** The epoch was the five-minute step of the clock, or one more than any that an answering node had. The first vouch's was only in the lost cell and its archive.

**Fix.** [Replicas report the highest token of which the archive has a trace](../asking-the-shards.md#which-epoch-is-next), and the command chooses its epoch above those, once they have read it.

**Test.** `RandomLostCellTest`, of which two seeds in six failed so.
