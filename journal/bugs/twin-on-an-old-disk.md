# A second process on an old disk cost the live node its proof

**Found by** the fix for [a second process on an empty folder](twin-left-a-later-life.md), which left it open.

**How it showed.** A ledger was started under a live node's name, on an old copy of its disk. The real node then distrusted its own disk: a failover, or a vouch if a fellow
member was dead at the time.

**Cause.** A node keeps its name by pulsing, and it pulses only its present fellows. The old disk surveyed a former fellow, which had no reason to doubt it, and logged its life.

**Fix.** Before a later life at another address takes part in a shard, `NameConflicts` calls the address that the directory has for that name. The life counts only after 1 s of
calls with no answer. A link's life is now also noted from a pulse that is otherwise ignored, since a link that was admitted late passed for an older release until its next pulse.

Showing this on real processes brought up two more. The second process had displaced the real one's idle link at the former fellow, which was then never used again, so the
real node heard of the later life only at some later move. That link now counts again when the other closes. And a second process under the name of the directory's owner was never
told to stop, because it took the owner's name for its own and reported to itself. It now goes by the address.

**Cost.** A node that has moved waits 1 s, even if its old links have closed, unless the directory records its new address sooner. If the real node is cut off or paused for
that second, nobody can tell the two apart, and it is proven again as before.

**Tests.** `TwinTest`, `PeersTest` and `OperatingTest`. The first's case of a second process that does take part now cuts the real node off, since nothing else lets one.

**Not chosen.** Ignoring the new address until the directory has recorded it would deadlock after a power cut, when the directory may need the moved node's answer.
Having the second process call its old address misses a disk that is older than the real node's last move.
