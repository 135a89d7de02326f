# The Java client's clock claimed more precision than it had

**Found by** reading, in a search for [the page's mistake](slow-spell-spoilt-the-pages-clock.md) elsewhere. It was shown in a unit test only.

**How it showed.** An hour after the last quick round trip, `ServerClock.uncertainty()` was still 2 ms, though two clocks may part by 360 ms in that time.

**Cause.** The bounds of all pongs were intersected, whatever their age.

**Fix.** Bounds widen by 6 ms a minute. Bids' dates do not use this clock.

**Cost.** None.

**Test.** `ServerClockTest.anOldRoundTripAllowsForDrift`.
