# With a house's marks waived, any URL was taken for its lost address

**Found by** reading, as a limit of [the check by marks](unused-system-taken-for-the-lost-one.md).

**How it showed.** After a backup, system A booked a lot, and the house moved to B. The operator recovered with `--incomplete-house-bookings`, and the admin repeated the last `PUT`. The lot's adjustment went to B.

**Cause.** Only marks show which system a URL leads to. The option waived them, and kept the presumption that they were to check.

**Fix.** The waiver records a change of the house that sets the lost address aside. It is then a former system like any other whose URL was lost: its lots' charges wait, and `failure` gives the name for `replaces`.
Later lots go to the URL that the admin gives, whether that comes before the waiver or after. A shard releases the house only once its node has that change.

| Option | Why not |
|---|---|
| Hold the house until `replaces` | Its sales would stop for a doubt that concerns only old lots' adjustments |
| Ask the URL whether it has the lost hand-over | A receiver that has lost its tokens would book the question |

**Cost.** One more `PUT` even if the URL was right, and a line in the house's history. The change needs format 5, so such a waiver is refused until an upgrade is complete.

**Tests.** `HouseRecoveryIT.withTheMarksWaivedNoUrlIsTakenForTheLostOne` failed in both orders before the fix. `PresumedAddressTest` has further moves and repeated waivers.
