# After a power cut, each replica listed up to a day of segments

**Found by** a separately run test.

**How it showed.** With a store that gave five names a page, the first receipt took 41 s after 350 segments. A busy node writes 432,000 a day.

**Cause.** To find where its shard's archive ended, a replica listed its last owner's whole stream, and then again for the last stamp.

**Fix.** Every segment already says how far each of its shards has come, and now gives the last stamp too. `StreamEnd` finds the last segment by bisection, in about 20 short listings. A new run every 1,000 segments was the other option, but it makes a day's chain 432 runs long for each shard. The first receipt now came after 3.7 s.

**Cost.** Nine bytes for each shard in a segment. A folder is read whole for each listing, so there it gains nothing.

**Tests.** `ServingQuorumTest.aPowerCutDoesNotWaitForAListingOfTheDaysSegments` took 21 s before. It first passed without the fix, because the simulator charged for a call and not for each 1,000 names.

**What remains.** A stream of 0.7.0 is still listed whole. So is any stream, once, by a new owner before it settles, since that must find gaps. Bids do not wait for that.
