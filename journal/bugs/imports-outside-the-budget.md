# The largest imports lay outside a gateway's budget of memory

**Found by** reading. It was not shown on real processes.

**How it would show.** Lists that are being decoded could hold 1,152 MiB, and clients 1,024 MiB more, of a heap of 2,048.

**Cause.** The two rooms knew nothing of each other.

**Fix.** Lists keep 640 MiB of their own, for one of the largest and some small ones. Any more is charged to [the clients' budget](../client-memory.md), and is taken only if nobody would be refused for it.

**Not chosen.** Charging all of it. A workbook of 256 KB counts as 512 MiB, so one ordinary import would have turned onlookers away.

**Cost.** On a crowded gateway, large files go one at a time.

**Still outside.** Long answers have 256 MiB of their own, and bids that await a provider's keys 160 MiB.

**Tests.** `CallMemoryTest.duringAFloodLargeFilesGoOneAtATimeAndSmallOnesStillGo`, and the next.
