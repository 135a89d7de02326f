# A move of two voters, or one that lost both its nodes, could stop a shard

**Found by** reading the fix for [a zone that is lost during a move](zone-lost-during-move.md). Neither case was played on real processes.

**Cause.** A move promoted every newcomer before it removed anyone, and named a leaver only if there was exactly one. The directory changes one member at a time, but a move that it redirects can differ from the voters by two.

- With two leavers the promotion was plain, so four voters needed three, and one zone could hold two.
- If the leaver and the newcomer were lost while both voted, the next newcomer would have been a fifth voter. That needs a plain majority of the four first, which the two survivors are not.

**Fix.** There is never more than one voter too many. Each promotion names a leaver, and one goes before the next newcomer votes. A leaver that shares its zone goes first, and then one that lags.

**Cost.** None: the steps are the same, in another order.

**Tests.** Three cases in `MoverTest`.
