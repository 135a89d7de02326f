# A lost re-offer was sent again though its void was refused

**Found by** reading, and then shown on real processes. **Fixed for the id that Gavel gives a re-offer.**

**How it showed.** Lot 1 was voided and 1-R was sold to Bob, all after the backup. The restore knew both only from their bookings. Books of another history, with lot 1 sold to Ann, were then put back.
`gavel resend` met a conflict on the void and booked 1-R, so both were charged.

**Cause.** A booking names no other lot, so nothing linked the two.

**Fix.** A void that is known only from its booking is linked to the lot with its id and `-R`, unless the sale had that lot before. It makes no difference whether either is still lost or has been entered again. The re-offer's
copy waits for the void's, and is withdrawn if the books overrule the void. A lost one is kept as withdrawn, so that it cannot be entered and sold again.

**Cost.** If staff gave the re-offer another id, and an unrelated lot `1-R` was lost too, that lot is withdrawn with an overruled void.

**Still open:** a lost re-offer to which staff gave an id of their own. Its booking is the same as that of any other lost lot, which must be sent.

| Option | Why not |
|---|---|
| Hold every lost lot of the sale behind its voids | That only delays it. Once a void is overruled, sending them all charges twice, and dropping them all loses the only record of sound charges |
| Name the void in the webhook | It changes a body that receivers store and compare, and does nothing for what is already booked |
| Give a re-offer its void's sequence | It is exact for new bookings. But a re-offer that closes after a recovery would have a sequence from before it, which is promised not to happen |

**Tests.** `ResentLostLotsTest.aLostReofferWaitsForItsVoidAndGoesWithIt` and its neighbours. `aLostReofferThatStaffNamedWaitsForItsVoid` is expected to fail.
