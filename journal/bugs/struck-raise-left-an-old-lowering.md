# Striking a raise left an earlier maximum lowered, in an old sale

**Found by** reading, when lowered maximums were first listed.

**How it showed.** Under 0.6.0, Ada's 500 was raised by a slip to 900 and lowered to 200. Striking the 900 left her at 200.

**Cause.** That release did not list the maximums that a lowering touched.

**Fix.** The strike reads back to the raised bid, and is refused unless it names that too. If over 25,000 moves lie between the two, the bug remains.

**Cost.** In such a sale, striking a maximum reads up to 25,000 moves once more.

**Tests.** `StandingsTest.aRaiseThatFormat5LoweredIsStruckOnlyWithTheMaximumBeforeIt`, and a `known-limit` test beside it.
