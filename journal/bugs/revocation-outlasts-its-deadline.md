# A revocation took 4 s to get its 503

**Found by** a separately run attempt to break the fixes to revocations. One of those brought it.

**How it showed.** One shard of the house had no majority, so the revocation was repeated until it should hold everywhere. The directory stalled 2 s into that, and the error came after 4.05 s, where 3 s is promised.

**Cause.** Each repeat went to the router directly, and got a fresh deadline.

**Fix.** It goes through the call, which dates every question from when the request came.

**Tests.** Only the script that found it.
