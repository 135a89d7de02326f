# Screens stayed on a lot that would never be offered

**Found by** the twin, and by reading.

**How it showed.** A live sale that was ended before it began, and was then given a lot, showed its old first lot. A lot that was put back and then voided stayed on the screens too. So did a withdrawn first lot, if an import then gave the sale its only other.

**Cause.** The first lot moved on only from a withdrawn or void one, and the current lot followed a re-offer only from the block. The search for the next lot missed one that an import had just made.

**Fix.** From format 7 the new lot becomes the current one in each case.

**Cost.** None.

**Test.** Three cases in `FirstLotTest`. The twin has lost its excuse for the first.
