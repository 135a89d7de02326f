# Replacing a presumed URL escaped a waiver

**Found by** a separately run test of [waived marks](waived-marks-trusted-an-address.md).

**How it showed.** A restore lost system A's address. The admin gave a dead URL, and then B with `replaces` for that. The waiver set nothing aside, so a lot of A's was adjusted in B and two buyers were charged.

**Cause.** Replacing the presumed URL counted as the admin's word on the lost system.

**Fix.** Only `replaces` with the lost address's own name counts. It costs one more `PUT` if the URL was right.

**Test.** `PresumedAddressTest.replacingAPresumedUrlIsNoWordOnTheLostSystem` failed before the fix.
