# Screens stayed on a lot that would never be offered

**Found by** the twin, and by reading.

**How it showed.** A live sale that was ended before it began, and was then given a lot, showed its old first lot. A lot that was put back and then voided stayed on the screens too.

**Cause.** The first lot moved on only from a withdrawn or void one, and the current lot followed a re-offer only from the block.

**Fix.** From format 7 the new lot becomes the current one in both cases.

**Cost.** None.

**Test.** Two cases in `FirstLotTest`. The twin has lost its excuse for the first.
