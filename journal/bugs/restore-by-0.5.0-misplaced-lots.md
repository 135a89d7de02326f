# After a restore by 0.5.0, a lot can be booked in two systems

**Found by** a separately run test of houses' recoveries. It is open, and no fix has been tried.

**How it showed.** After a backup under system A, a lot settled in B, and the house returned to A. 0.5.0 restored the backup, and the admin gave A's URL again. After the upgrade, `gavel resend --house` booked that lot in A too.
Such a lot's adjustments also go to A. A restore of the same backup by 0.6.0 is right.

**Cause.** 0.5.0 merged the exports, so its log does not say which system booked a recovered close, and it took the next URL for the lost one. [The check by marks](unused-system-taken-for-the-lost-one.md) runs only while a recovery holds the house.

**What might mend it.** The step to format 5 could [set aside](waived-marks-trusted-an-address.md) each address that 0.5.0 lost, so that those lots wait for `replaces`.

**Test.** `ReceiverSwitchTest.aUrlThatWasTakenForALostOneBeforeFormat5IsStillBelieved` pins it.
