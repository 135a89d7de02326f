# A vouch committed a close that had been overruled

**Found by** a separately run test of the recovery's fixes.

**How it showed.** An owner dies with an uncommitted `confirm` for Ann. The other two sell the lot to Bob, that is booked, and they are lost.
After a vouch for the survivor, with whole books, Ann was invoiced, the books said Bob, and the lot never settled.

**Cause.** The survivor's tail is applied under its old token, so before the sale is held. `Reconciliation` then found the lot
closed, and nothing let the books overrule a close.

**Fix.** Whatever is still in the outbox gives way to a booking that contradicts it. Cutting the tail off instead is not possible: the survivor cannot tell
it from entries that were committed and have receipts.

| The tail has | The books have | Result |
|---|---|---|
| Any close | Another outcome, buyer or price | Invoices, limits and counts are undone, and the lot closes as booked, with a new version |
| The same charge at another time | | The booked bytes replace it, or a later resend would be a conflict |
| A void and re-offer | Anything but a void | The re-offer is withdrawn too, even if the tail sold it, since it is the same goods |
| An adjustment | Its id with other figures, or a later one with a lower sequence | It is dropped, with the undelivered ones after it |
| An adjustment beyond the books | | It stands, like any command whose outcome was unknown |

A pass and a withdrawal both have no buyer and zeros, so the old comparison took one for the other and called it settled.

The same rule gives a conflict a way out, on a running cluster: `gavel vouch --bookings`. Making the receiver take the second body was the other choice.
No receiver written to the guide can, and an adjustment does that job afterwards.

At first the close was still shown until the books were read, so Ann's screen would say that she had won. Showing the lot as open instead would be wrong for a close that
stands. So a shard that a vouch holds refuses reads of lots, and watches. Until [a later fix](restored-on-every-machine.md) it did so only with something undelivered.

**What is left.** Bids that only the tail holds stay in the history, [marked as unconfirmed](uncommitted-bids-looked-confirmed.md).

**Cost.** Such a shard's screens are stale until the recovery is finished.

**Tests.** `OverruledTailTest` crosses seven histories of one lot with each other. It replaced half of `aBookingThatDoesNotFitIsRefused`, which now has the close delivered
first: only then is a differing booking refused.
`RecoveryIT` plays it on real processes. It forks the history by copying stopped nodes' folders, since catching an uncommitted tail is a race.
