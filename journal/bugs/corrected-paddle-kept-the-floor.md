# A commission that was entered under a platform's paddle stayed a floor bid

**Found by** a separately run test.

**How it showed.** The clerk typed 5001 for 501 and corrected it. Ada paid the floor's fee.

**Cause.** A platform's paddle overwrote the source in the bid's event.

**Fix.** The event keeps the clerk's source as `entered_as`, and `Platforms.attribute` is the one place that moves a bid between the house and a platform. Leaving the source alone would have made a strike replay a platform's exact bid as a maximum.

**Cost.** A bid that 0.7.0 took has lost its source for good.

**Tests.** `StandingsTest.aCommissionThatWasEnteredUnderAPlatformsPaddleIsStillOne`. `TwinTest` finds it too, but only in about one seed of a few hundred.
