# A lowered maximum came back from the sealed book

**Found by** a separately run test.

**How it showed.** Ada led a lot that was put back, and raised to a sealed 900. The clerk lowered her to 200, and she was sold the lot at 550.

**Cause.** A lowering changed only the placed maximum.

**Fix.** It is refused as `already_held` while the leader has a sealed bid. Cancelling that in the same step was the other choice. But a lowering to 500 lies between her two bids, and no placed maximum can be raised to it, so the clerk would have been told that it held.

**Cost.** The clerk needs two steps.

**Tests.** `TwinTest`, which fails with this fix taken out.
