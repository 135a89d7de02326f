# A resend held all of a sale's charges for good

**Found by** a separately run test of the operator's tools. It was a regression of [holding charges behind a lost void](lost-reoffer-was-resent-alone.md).

**How it showed.** Lots 1 and 1-R were voided, and a restore lost 1-R's re-offer. Books of another history then overruled lot 1 as sold. After a later `gavel resend`, no charge of that sale was sent again, new ones included.
Neither a restart nor a vouch helped, and the status said Healthy.

**Cause.** 1-R's void waited for lot 1's close. That was now a charge, so it waited for 1-R's void.

**Fix.** A void waits only for an earlier void. Reading found one more circle: a re-offer that is given the id of a lost void can make two voids each follow the other. Those do not wait.
Charges wait as before. Nothing of this is logged or stored, so the rule also applies to settlements that are already stuck.

**Rejected.** Sparing the charges that come before the void in its own chain. Two such chains in one sale would still hold each other.

**Cost.** None measured. A void may reach the books before the charge of the overruled lot that it re-offered.

**Tests.** `ResentLostLotsTest.aLostVoidDoesNotWaitForAChargeThatItHoldsUp` and `voidsThatSeemToReofferEachOtherAreSent`. The finder's script passed once.
