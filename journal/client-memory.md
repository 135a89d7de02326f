# One budget for a gateway's clients

A gateway had a limit for each thing that a client could make it hold, by the lane or by the connection. Each was sound alone, and their sum was many heaps.
`ClientMemory` is one counter for the whole gateway, of half the heap. [The manual](../docs/limits.md#a-gateways-memory) has its numbers.

**It counts first and refuses afterwards.** Input has been read, and a lot's state has come, before their size is known. So a charge always succeeds, and the client whose holding grew is then refused.
For a state that is too late to know who caused it, so a lane closes its largest watcher, one a tick.

**Four thresholds, not four pools.** Pools would stand empty while another was full. With thresholds a storm of onlookers may use most of the room, and still a quarter is left that only a token opens.
A bidder with many watches ranks above a stranger with few, because a token can be revoked.

**The first 4 KiB of a connection are free,** so a bid touches no shared counter. A state's charge is rounded, so neither does an update.

**Not taken: leaving pipelined requests undecoded.** A bid behind a slow read must be decoded to go ahead of it, or it could miss the end.

**Outside the budget.** The sizes are estimates. A connection's own objects and TLS buffers are bounded by the number of places, and bids and reads in flight by each lane's router.
Staff's lists that are being decoded have [room of their own for one of the largest](bugs/imports-outside-the-budget.md), and borrow the rest.
