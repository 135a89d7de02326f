# Under steady bids a replica was sent one snapshot after another

**Found by** a separately run test of the ledger.

**How it showed.** With a shard of 300 MB and 5,000 bids a second, a drain never ended, and a follower that had been down for 10 s got nine snapshots in a row.

**Cause.** The entries after a snapshot were kept only while its stream existed, and were trimmed in the tick in which it ended. And only
the largest log was ever trimmed, so idle shards kept entries that nobody needed while the busy one had a twelfth of the room.

**Fix.** `LogMemory` first drops what every member has, in any shard, and then what only silent members need. What a live peer or a
snapshot's receiver needs goes last, at three times the limit. A snapshot holds its entries for 5 s after its stream ends, by when the receiver
has acknowledged it.

Two slower ways to stay behind went with it. A follower behind the commit got two appends in each round trip, which over a long link
can be less than the leader logs; that window now doubles while the follower is not gaining. And a receiver that restarted in the middle of a snapshot let its sender
time out for 5 s; it now says that it has lost the transfer.

**Cost.** A live but slow follower can hold 192 MB of its leader's heap, where before only a snapshot could.

**Tests.** `CatchingUpTest` in the simulator, and `ReplicationTest`.
