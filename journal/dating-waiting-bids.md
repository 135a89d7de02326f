# Dating a waiting bid

**Problem.** A timed sale holds an either/or bid until its client loses another lead. [It could lapse](bugs/waiting-bid-lapsed.md) between that moment and its turn in the queue.
This was thought to need a long strike. But the queue also waited for every end that was not final, so a client who was outbid just before two lots ended together lost both.

| Option | Why not |
|---|---|
| Extend the client's lots while the queue waits | Ends would move for a bid that may never be placed, and watchers would learn that one is held |
| Hold the sale's final time back to when the client was freed | Gaps and leases rely on that time never going back, and the queue itself waited for it |
| **Date the bid, and treat it as any late bid** | Chosen |

These were weighed on paper, and only the last was built.

The queue keeps the time at which each client was freed. If the rival's bid was decided as of its lot's last moment, that is the time. The waiting bid is then decided as a bid that a gateway read then would be, and its three reasons to wait become the rules that bids already had:

- It waits only for an end of its own lot or closing group that came before its date and may yet move.
- It passes an import, by having its lot's row installed ahead of its turn.
- During a strike it holds the sale's closes, as any bid that waits does.

A long chain of clients takes several entries, so no lot that ends after the earliest date closes until the queue is done. Whoever is outbid along the chain inherits the date.

**What remains.** If a later bid has been refused as `closed` during such a chain, the end stands and the waiting bid lapses, since nobody may be told of an end that then moves. A client who is freed twice during one strike keeps the earlier date.
