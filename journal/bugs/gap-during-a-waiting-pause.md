# A gap while a pause waited changed the spacing of lots

**Found by** a separately run test of [the fix for a pause behind a strike](pause-behind-a-strike.md), which caused it.

**How it showed.** A pause waited for a strike past a lot's end, and a gateway was then killed. After the resume, that lot was no longer 1 s before the next.

**Cause.** The gap moved only the lots that ended after it began. The pause then stopped the clocks before that, and kept open a lot that the gap had passed over.

**Fix.** `Clocks.catchUp` first gives such lots the shifts that they missed.

**Not built:** stopping the clocks no earlier than the gap. That keeps the spacing, but sells the lot.

**Cost.** A pause reads the sale's latest clock changes, and adds one for each such gap.

**Test.** `WaitingPauseTest.lotsThatGapsPassedOverKeepTheirSpacing`.
