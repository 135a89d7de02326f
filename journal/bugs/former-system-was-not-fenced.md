# A recovery did not fence a former accounts system

**Found by** a separately run test of [the fix for two systems](charge-booked-in-two-systems.md), which had caused it.

**How it showed.** A lost owner's after-sale reached a house's former system after a restore had read its export. It was booked, and the lot was sold again.

**Cause.** Former addresses now get charges, but a recovery's marks went only to the present one.

**Fix.** They get marks too, under other ids.

**What is left.** The hold does not wait for those, since a former system is often gone, and every later recovery would then need `--incomplete-bookings`. One that is down during the recovery can still book a late call.

**Test.** `HouseIT.aRestoreShutsTheLostOwnersOutOfAFormerSystemToo`.
