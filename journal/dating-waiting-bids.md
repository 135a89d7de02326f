# Dating a waiting bid

**Problem.** A timed sale holds an either/or bid until its client loses another lead. [It could lapse](bugs/waiting-bid-lapsed.md) between that moment and its turn in the queue.
This was thought to need a long strike. But the queue also waited for every end that was not final, so a client who was outbid just before two lots ended together lost both.

| Option | Why not |
|---|---|
| Extend the client's lots while the queue waits | Ends would move for a bid that may never be placed, and watchers would learn that one is held |
| Hold the sale's final time back to when the client was freed | Gaps and leases rely on that time never going back, and the queue itself waited for it |
| **Date the bid, and treat it as any late bid** | Chosen |

These were weighed on paper, and only the last was built.

The queue keeps the time at which each client was freed. That is when the request that freed them was read, but never before the sale's final time, or when their lot ended under its reserve. The first version used the entry's stamp, and [a stall](bugs/stall-lapsed-a-waiting-bid.md) undid it. The waiting bid is then decided as a bid that a gateway read then would be, and its three reasons to wait become the rules that bids already had:

- It waits only for an end of its own lot or closing group that came before its date and may yet move.
- It passes an import, by having its lot's row installed ahead of its turn.
- During a strike it holds the sale's closes, as any bid that waits does.

A long chain of clients takes several entries, so no lot that ends after the earliest date closes until the queue is done. Whoever is outbid along the chain inherits the date.

A [late bid waits](bugs/late-bid-cut-a-chain-short.md) for the queue too. It could not wait as at an open end, since the owner releases those when the final time moves, and the bid itself may hold that back. So it waits as for a strike.

**What remains.** Nothing is queued for a lot that ends under its reserve until its close is logged. If that is late, and a later end is told first, by a refusal or by the close of a lot that was extended, the waiting bid lapses.
To hold every late bid behind every overdue close would slow the refusals of each storm, so that was not built. A client who is freed twice during one strike keeps the earlier date.
