# A cut around a long stop, beside a dead ledger, needs a vouch

**Found by** a separately run test of [the rule about absences](../absences.md). **Open.**

**How it showed.** C was dead. A was cut off from B, and stopped 3 s later. The cut was mended, and A started after 12 s. It became unproven, though B had run all along, and the manual said that it would not.

**Cause.** B did not hear A go.

**Why it stays.** Take a second run, in which A is saved at that moment and runs on. C returns on A's side of the cut, they commit a bid, and C dies. A is put back, with its clock moved on. A and B hold the same bytes in both runs, and hear the same. Going on would lose that receipt.

A node that starts while it is still cut off gives up after 3 s, with the same result. That half has no such proof. It could wait for its first answer, but a vouch that came meanwhile would then be undone by the verdict. This was not built.

**Test.** `AbsenceTest.aLongStopBehindACutBesideADeadNodeWaitsForTheThird`.
