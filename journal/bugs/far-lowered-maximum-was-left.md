# A strike left a lowered maximum that lay far back

**Found by** reading the limits of [an earlier fix](second-correction-keeps-a-cut.md).

**How it showed.** Ada left 900, and 25,000 underbids later a clerk entered 5,000 for her by mistake, and lowered it to 700. Striking the slip left her first maximum at 700.

**Cause.** A lowering lists the maximums that it lowers, so that a strike must name them all. It reads only 25,000 moves, to bound the entry's work, and forgot where it had stopped.

**Fix.** It keeps its place. A correction that names that bidder reads 25,000 more, and is refused as `too_large` while any are left. A replay reads every move anyway, so it completes the list on the new lot.
Noting each leader's first bid on the lot would have needed no search, but every bid in a storm would have paid for it.

**Cost.** On a lot with a million accepted bids before the lowering, the strike must be sent 39 times. A lowering that 0.7.0 cut short kept no place, and is checked as before.

**Test.** `StandingsTest.aRaiseIsStruckOnlyWithAMaximumThatWasLoweredOver25000MovesBack`.
