# A bid from 0.4.0 was charged no premium after a strike or an adjustment

**Found by** a separately run test of the upgrade.

**How it showed.** Staff entered the lots, set a premium of 25%, and then took bids, all on 0.4.0. After the upgrade a carried leader and a named underbidder were each booked for 100,000, and owed 130,000.

**Cause.** Such bids do not say which charges they were made under. They were given the cheapest that the sale ever had, which is none.

**Fix.** From format 5 the time of the bid's event chooses the charges. A carried bid has the time of its replay, so it is followed back to the first lot.

**Cost.** An adjustment in such a sale reads the lot's bids back to its buyer's. If that is over 25,000 events back, or shares its millisecond with a change, the cheapest still apply.

**Tests.** `DatedChargesTest`.
