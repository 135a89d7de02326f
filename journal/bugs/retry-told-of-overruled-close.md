# A retry of an overruled command was told that it had been done

**Found by** a separately run test of the recovery's fixes.

**How it showed.** A withdrawal is only in a survivor's tail, and the books have the lot as sold. After the vouch, a retry under its key got 200 and `withdrawn`.

**Cause.** A key keeps its first answer, and nothing leads from a lot to the keys that touched it.

**Fix.** The retry looks at the lot instead. If its answer told of a close that was overruled, or of an adjustment that is gone, it gets 409 `booking_differs`.

**Cost.** Such a key no longer gives its first bytes. A bid's key still does, because a receipt in the tail cannot be told from one that was given.

**Test.** `OverruledTailTest.aRetryOfAnOverruledCommandIsToldSo`.
