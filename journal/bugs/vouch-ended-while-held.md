# A vouch could report success while a shard was still held

**Found by** reading.

**Cause.** The command looked once for replicas that awaited the books. Between owners, none may have applied the vouch yet.

**Fix.** A shard with a vouched token counts as held until an owner says otherwise. The command looks again until none is, and gives the books to any that it missed.

**Cost.** It fails after 30 s if such a shard has no owner.

**Test.** `VouchingTest`.
