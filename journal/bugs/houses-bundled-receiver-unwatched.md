# A house's own bundled receiver lost its books unnoticed

**Found by** reading, when [lost books](../held-charges.md#lost-books) were first watched.

**How it showed.** A house ran the bundled receiver, and started it on an empty folder. Its lots stayed settled, and the status was healthy. A re-offer could also be booked there without its void.

**Cause.** A shard kept one list of positions, the cluster's. The house's receiver gave its position in every answer, and nobody read it.

**Fix.** A shard keeps positions for each house and URL, and checks them as it does the cluster's. A re-offer carries those of the receiver that it goes to. `gavel resend --house` replaces the positions of the addresses that it reaches, and no others.
They have a record of their own, since the shard's is written with bids. A house's receiver is not trusted, so at most 32 are kept.

**Cost.** One call every 2 s from each shard to each such receiver, and one short command for each batch of its bookings. Books from before 0.6.0 are watched from their next charge.

**What is left.** A separately run test found two faults, too late for an attempt. After a restore or a change of URL, the books are unwatched until their next charge. And a house's resend repeats only its newest hand-over, so a later recovery asks for a mark that no export has. `ReceiverSwitchTest` pins the change of URL and the resend.

Other receivers give no position, and [cannot be watched](../recoveries-that-stay-open.md#which-of-these-are-proven).

**Test.** `HouseIT.aBundledReceiverIsWatchedAsAHousesOwnToo`.
