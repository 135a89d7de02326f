# The retry of a file of bids was told that nothing was imported, while its bids stood

**Found by** a separately run attempt to break [the question about `Bidder #`](bidder-number-is-a-paddle.md).

**How it showed.** 0.5.0 placed such a file. After the upgrade, its retry under the same key got 422.

**Cause.** The gateway refused a faulty file of bids without asking whether its key had an answer. Catalogues and lists of bidders already asked. Any new refusal of the reader would have done the same.

**Fix.** Files of bids ask too, with the same step, which leaves an unused key unused.

**Cost.** A faulty file that has a key is refused only once its shard has answered.

**Test.** `ImportFileApiTest.soIsAFileOfBids`.
