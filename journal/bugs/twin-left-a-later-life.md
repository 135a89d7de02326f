# A second process that was turned away made shards stop at the next fault

**Found by** a separately run test of [lives](../lives.md).

**How it showed.** A ledger was started under a live node's name, was told so, and stopped. Later another machine was lost, and half the sales needed a vouch.

**Cause.** A node that shared no shard with the real one logged the second's life at its first pulse, and told nobody. The repair then brought the two together, and the real
node distrusted its disk just when its shards had no member to spare.

**Fix.** A life is logged only when it first sends a replica a message, since it can be neither readmitted nor surveyed before. A second process on an empty folder so leaves
no trace. One on an old disk may survey a former fellow. That node then pulses the name's address in the directory until the real one has begun a newer life, so the proof
happens at once.

**Cost.** A first survey is dropped until the life is synced, and repeated 50 ms later. A second process [on an old disk](twin-on-an-old-disk.md) gets that far only while the real one
does not answer. The duty to tell is not logged, so a restart within it forgets it.

**Tests.** `TwinTest`.
