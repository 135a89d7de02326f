# A lost re-offer was sent again though its void was refused

**Found by** reading, and then shown on real processes. **Fixed.** In 0.5.0, [held charges](../held-charges.md) replaced both the link by name and `--reoffer`, and ended the last two cases below.

**How it showed.** Lot 1 was voided and 1-R was sold to Bob, all after the backup. The restore knew both only from their bookings. Books of another history, with lot 1 sold to Ann, were then put back.
`gavel resend` met a conflict on the void and booked 1-R, so both were charged.

**Cause.** A booking names no other lot, so nothing linked the two.

**Fix.** A void that is known only from its booking is linked to the lot with its id and `-R`, unless the sale had that lot before. It makes no difference whether either is still lost or has been entered again. The re-offer's
copy waits for the void's, and is withdrawn if the books overrule the void. A lost one is kept as withdrawn, so that it cannot be entered and sold again.

**Cost.** If staff gave the re-offer another id, and an unrelated lot `1-R` was lost too, that lot is withdrawn with an overruled void.

## A re-offer that staff named

Its booking is the same as that of any other lost lot, so Gavel cannot find it. On real processes, with lot 1 re-offered as 9000, the resend charged both.

**Fix.** Gavel waits and asks. A resend first queues each void whose re-offer it does not know, and no charge of that sale is sent until the receiver has taken those. If the books have another close of that lot,
the vouch leaves the conflict as it is until `--reoffer ID=LOT` names the re-offer, or none. That lot is withdrawn, and the rest are sent. New fields of the two commands mark these rules, so earlier logs replay as before.

**Cost.** One option of `gavel vouch`. While such a conflict stands, that sale's other charges wait too, new ones included. After a recovery, a resend's first step reads all of a sale's kept bookings, and all its lots if one is void.

| Option | Why not |
|---|---|
| Send all that waited once the void is overruled, or drop it all | One charges twice, and the other loses the only record of sound charges |
| Hold only the lots that were lost | A lost re-offer that was never booked can be entered again, and then looks like any new lot |
| Name the void in the webhook | It changes a body that receivers store and compare, and does nothing for what is already booked |
| Give a re-offer its void's sequence | It is exact for new bookings. But a re-offer that closes after a recovery would have a sequence from before it, which is promised not to happen |

## Two voids of one lot

Found by reading, and shown by a unit test. The ledgers have an undelivered void and know its re-offer. The books have another void of that lot, whose re-offer has another id. The void takes the booked form, and both re-offers are charged.

Asking the operator whenever two voids meet was considered and not built. That is the usual end of a lost tail, where the clerk's retry made the same re-offer, so it would leave a conflict after ordinary vouches.

One more lead has only been read. A void that a restore by 0.3.0 recovered has no sequence, so a conflict on its resend counts as booked, which would release the sale's charges.

**Tests.** `ResentLostLotsTest.aLostReofferWaitsForItsVoidAndGoesWithIt`, `aLostReofferThatStaffNamedWaitsForItsVoid` and their neighbours. They now replay format 3. `DisputesTest` has the two voids.
