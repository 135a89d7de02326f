# A restore moved an adjusted lot to a system that its house had returned to

**Found by** a separately run test of [moves under 0.5.0](move-before-the-upgrade-charged-twice.md).

**How it showed.** A lot was sold and cancelled in system A, and then sold in B. The house returned to A. After a restore that lacked nothing, the lot's next adjustment went to A, so each system charged a buyer.

**Cause.** A recovered lot went to the newest system that had any of its adjustments. A system is dated by its newest hand-over, so the return made A the newer.

**Fix.** The lot goes to the system of its last recovered adjustment, by sequence. That costs one more row for each such lot.

**Test.** `ReceiverSwitchTest.aRecoveredLotStaysWithItsLastAdjustmentThoughTheHouseHasReturnedToAnEarlierOnesSystem`.
