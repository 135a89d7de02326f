# A maximum was cut to under the ask, and the rival paid for it

**Found by** a separately run test of the rules.

**How it showed.** At a price of 10,000, a step of 1,000 and a limit lowered to 10,999, the rival paid 11,999 and not 11,000. The price also
gave the limit away.

**Cause.** In a table sale every amount counts as a valid bid, so the cut was to the bare remainder.

**Fix.** In format 3 a cut that would fall under the ask goes to the price.

**Cost.** None seen.

**Tests.** `EligibilityTest.aMaximumThatWouldBeCutToUnderTheAskIsCutToThePrice`, and `TwinTest`, whose twin has the new rule.
