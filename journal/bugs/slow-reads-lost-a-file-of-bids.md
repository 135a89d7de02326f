# A file of bids lost its lot when the shard's reads were slow

**Found by** a separately run check of a record against the promises, first on overloaded ledgers.

**How it showed.** With 1.3 s of lag each way, a file of commission bids that was read in time got 503. The end did not move, and the retry got `closed`, on 23 of 24 lots. The same bids entered one by one lost none.

**Cause.** Only a sale's own house may keep it open, so the gateway first reads whose sale it is. That read timed out for the same reason as the file did, and the hold was then released.

**Options.** Asking again is not enough, since closes wait for a hold for only 2.3 s. The directory cannot answer in the shard's place, as only the shard knows which of two claimants got a sale.

**Fix.** A hold that is over before the answer has come keeps the sale open, until an answer says that it is another house's. The question must have been asked in the hold's first half.
Otherwise an identity provider could time its new key so that no answer can come, and move another house's ends.

**Cost.** While a shard cannot answer reads, another house's clerk can move a sale's ends by sending it a file. Any signed-in bidder's bid does the same then.

**Tests.** `WaitingBidFileTest.oneWhoseSaleCannotBeReadEarnsTimeForItsRetry` and the two after it. On real processes, all 24 files still got 503, and none lost its lot.
