# A resend booked a house's charges in a second system

**Found by** a separately run test of the houses' connectors.

**How it showed.** A house moved to a second accounts system with nothing pending. Later the cluster's receiver lost its disk, and the status asked for
`gavel resend`. All five charges in the house's first system were then booked in its second too. In another run a 422 held a sale during a resend, and a
release withdrew a lot that the books still charged.

**Cause.** A resend queued every close of every receiver, and a house's closes go to its newest address. A release took a queued copy for proof that the books lacked the lot.

**Fix.** From format 5 a resend concerns one receiver: the cluster's, or with `--house` that house's. For a house that has had several URLs the command
refuses until `--since` says when the present system took over. A lot whose copy is queued can be withdrawn only once the bookings have been read, have raised a dispute, and did not have it.

That first fix still trusted a close that had never been confirmed. A second test had the receiver book one and answer 504, and a release then withdrew it.
The same rule now covers those, except in a sale that has been held since it was made.

The cluster's receiver used to get its [hand-overs](../hand-overs.md) back only as a side effect of the houses' resent charges, and only for the newest address.
Each shard now remembers its hand-overs, and a resend queues their marks.

**Cost.** While a house has its own receiver, a resend waits for the upgrade to format 5.

**What is left.** Hand-overs to addresses that were replaced before format 5 are not remembered.
A release trusts bookings that were read before the resend began.

**Tests.** `ReceiverSwitchTest`, and in `ResentDisputesTest`, `aResentCopyDoesNotShowThatTheBooksLackItsLot` and `aChargeThatWasNeverConfirmedMayBeBookedAllTheSame`.
