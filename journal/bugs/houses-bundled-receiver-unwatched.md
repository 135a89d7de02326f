# A house's own bundled receiver lost its books unnoticed

**Found by** reading, when [lost books](../held-charges.md#lost-books) were first watched.

**How it showed.** A house ran the bundled receiver, and started it on an empty folder. Its lots stayed settled, and the status was healthy. A re-offer could also be booked there without its void.

**Cause.** A shard kept one list of positions, the cluster's. The house's receiver gave its position in every answer, and nobody read it.

**Fix.** A shard keeps positions for each house and URL, and checks them as it does the cluster's. A re-offer carries those of the receiver that it goes to. `gavel resend --house` replaces the positions of the addresses that it reaches, and no others.
They have a record of their own, since the shard's is written with bids. A house's receiver is not trusted, so at most 32 are kept.

**Cost.** One call every 2 s from each shard to each such receiver, and one short command for each batch of its bookings.

**After a restore or a move.** A separately run test then emptied the books after a restore, and after the same books had moved to another URL. Neither was noticed, since positions are kept by URL and came only from the answers to charges.
Now the answer to a recovery's mark gives one too, which covers all that the recovery read. And a shard that may have charges at a URL, but has no position there, asks for the present one, as it does of the cluster's receiver.
That also covers books from before 0.6.0, which another such test found unwatched. It first sends a bare `OPTIONS`, so that no other receiver gets the question.

Carrying the positions over with `replaces` would be wrong: the new system may have other books, and would be reported as lost. So books that are lost during the move itself are not noticed.

Other receivers give no position, and [cannot be watched](../recoveries-that-stay-open.md#which-of-these-are-proven).

**Tests.** `HouseIT.aBundledReceiverIsWatchedAsAHousesOwnToo` and `BooksWatchTest`.
