# A gap that moved no end made a new version

**Found by** the load tool's checker, while I was trying to repeat [another alarm](../stricter-gate.md#two-alarms-on-a-starved-machine) by freezing gateways at random beside a paused owner.

**How it showed.** A lot went from version 22 to 23 with the same price and end. The checker accepts an unexplained version only with a later end. No bid was judged wrongly.

**Cause.** A long gap that was logged again in the same millisecond had no time of its own, and the first lot already had its grace. A short gap that moves nothing was skipped, but a long one was assumed always to move something. That run's log was not read; the unit test gives the same result from such a pair.

**Fix.** In format 5 neither kind makes a version unless it moves an end. The gap's record says which rule holds, since a read may have folded it before an upgrade. The naive twin of the rules follows suit.

**Test.** `DelayedBidsTest.aLongGapThatMovesNoEndMakesNoVersion`.
