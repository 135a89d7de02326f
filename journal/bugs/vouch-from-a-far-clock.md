# A vouch from a clock past 2045 held nothing

**Found by** a separately run test of the operator's tools.

**How it showed.** Only the command's machine was 25 years ahead. The shards got owners and were neither held nor paused. A booked lot was sold again under a repeated receipt id, and no later backup could be restored.

**Cause.** The epoch comes from the command's clock. A shard ignores a token whose epoch is beyond its last, and with it the mark of a vouch.

**Fix.** Vouch and restore refuse such an epoch before they change anything, and name the clock.

**Cost.** None. A clock that is ahead by less is still believed. That is safe, but it uses up the epochs before it.

**Test.** `EpochLimitTest`.
