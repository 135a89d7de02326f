# Old disks of a shard that had moved formed a second group

**Found by** a separately run test that followed up a gap which the model states.

**How it showed.** Three nodes were drained. Two came back on old copies of their disks and one on an empty folder. They elected owners
beside the real ones, and gave receipts far below the price.

**Cause.** The survey asked only the members that the old logs named, though the nodes' seeds named today's.

**Fix.** Before it is proven without a leader, a node asks its seeds and takes the newest copy of the directory. If that lists members from
later in the log than any answer reaches, they must answer too, and they answer with a removal.

**Cost.** After a power cut, a seed that stays silent delays a node's recovery by 2 s.

**Tests.** `RecoveryTest` and `SecondHistoryTest`.

**What remains.** If a whole former group returns, most of it on old disks, and none of its seeds leads to today's nodes within those 2 s, it
cannot tell that from a power cut. Waiting for every seed without limit would not close that, since seeds may be as old as the disks, and one
retired seed would then make every power cut need a vouch.
