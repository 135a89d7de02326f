# A cut before a long stop, beside a dead ledger, needs a vouch

**Found by** a separately run test of [the rule about absences](../absences.md). **Open.**

**How it showed.** C was dead. A was cut off from B, and stopped 3 s later. The cut was mended, and A started after 12 s. It became unproven, though B had run all along, and the manual said that it would not.

**Cause.** B did not hear A go.

**Why it stays.** Take a second run, in which A is saved at that moment and runs on. C returns on A's side of the cut, they commit a bid, and C dies. A is put back, with its clock moved on. A and B hold the same bytes in both runs, and hear the same. Going on would lose that receipt.

**A failed attempt.** I let any fellow that had run through the silence excuse it, whenever that began. The first run then went on. So did the second, and its replicas ended with logs that did not fit together.

**Tests.** In `AbsenceTest`, `aLongStopBehindACutBesideADeadNodeWaitsForTheThird` is the first run, and `aNodeThatRanOnBehindACutAndWasPutBackIsNotExcused` the second.

A node that is cut off only as it starts [now waits for its fellow](started-behind-a-cut.md).
