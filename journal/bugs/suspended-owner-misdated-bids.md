# An owner that was briefly suspended refused timely bids, and took late ones

**Found by** a separately run test of the core, which stopped the owner and its monotonic clock for 250 ms across an end. The late bids were found by reading, and shown in the simulator.

**How it showed.** Twelve of twelve bids that were read 146 ms before the end got `closed`, if they reached the owner after its next tick. One that was 180 ms late, and lay in its socket, won without moving the end.

**Cause.** Dates and watermarks are on the owner's monotonic clock, and were turned into the shard's time by the present offset. When the shard's clock stepped over the lost time, every date from before became late by the step. Until that step, the shard's time was early instead.

**Fix.** `ClockSteps` remembers recent steps. A date that one may affect is a span: an end becomes final only by its start, and a bid whose span holds the end moves that end, as a lane's vague date does. No lane is blamed.
Before the step, the only sign is a date that has yet to come. If a lot ends well before that date, its end moves too.

**Cost.** For 1.5 s and the step's length, closes are late by the step, less 80 ms. A step for any other reason looks the same. Steps of 20 ms or less, as under a slew, affect only earlier dates. Those of 2 s or more are given back by the rules, as before.

**Tests.** `SuspendedClocksTest`.

**Rejected on paper.** Converting each date by the offset that held at that date. A lane goes on dating by the old clock until an echo tells it, so the same number can mean either time, and the owner cannot tell which.
