# Only a node's own word makes it an owner

**Problem.** A gateway must get each bid to its shard's owner, hold it across a failover so that the
bidder sees only a delay, and, when it gives up, say truthfully whether the bid may have been
recorded. This is the bid's hot path, so it can afford neither a timer nor much allocation for each
request.

## Finding the owner

| Option | Why, or why not |
|---|---|
| Send to the last known owner and follow its redirects | During an election the hints point at each other, so it needs back-off, and back-off is added to the gap in receipts. A paused owner sends no redirect at all |
| Send every bid to all replicas | No gap, but three times the traffic, and every bid is in doubt at every replica |
| Ask the directory | It must never be on a bid's path |
| **Link to every replica, and believe only a node that claims the shard itself** | Chosen |

Only the last was built; the others were rejected on paper. A ledger node sends a beat when a link
opens, every 200 ms, and at once when it gains a shard. A beat with a higher token re-sends everything
in flight and renews every subscription, so the router adds one network hop to an election. A
`NOT_OWNER` reply just holds the shard's requests until the next claim, and its hint only causes a link
to the hinted node. Nothing can spin, because a request is sent at most once for each claim.

The price is links: each lane of each gateway keeps one to every replica of the shards it has used in
the last five minutes, and hears five beats a second on each.

## Saying no_quorum truthfully

A call remembers one bit, that an earlier forwarding may have been appended, and where its latest
forwarding went. Re-sending an unanswered call sets the bit for good. That is slightly pessimistic: the
old owner's late `NOT_OWNER` could have cleared the doubt. Keeping every forwarding would need a table
for each link and a way to expire it, for a better error in a case that needs two failures.

After a second without a claim the router stops sending to the owner, although its link is still open.
Bids that arrive after that are never forwarded, so they get `no_quorum` and not `outcome_unknown`.

## No timers

Every call had the same patience, 2.3 s ([outages now shorten it](long-outages.md#every-retry-was-held-for-23-s)), so the order of arrival is the order of deadlines. One
insertion-ordered map is both the table that replies are looked up in and the queue that a 50 ms tick
expires from the front. A request's id is the call's serial number with a count of its forwardings in
the low bits, so a reply to an old forwarding is recognised without being stored.

A throwaway loop kept 1,000 commands of 100 bytes in flight from one router, over a real loopback
link, to a node that answered at once. It ran three times each way on a shared 32-core machine with a
load average near 40, so the figures are rough:

| Link | Commands a second, one lane |
|---|---|
| Plain | 979,000, 1,033,000, 1,316,000 |
| TLS | 803,000, 969,000, 840,000 |

That is over three times the goal for a whole lot, so a ring of preallocated slots was not built.

## Answers that are true only for those who asked first

Two kinds of answer are shared among many callers, and both have the same trap. A confirmed view is
current only for someone who was waiting before the confirmation was asked for. "No such sale" is true
only for a call made before the question was sent, since another gateway may create the sale at any
moment. Each waiter therefore records the first round that began after it came, and later waiters get
a round of their own. "No such sale" is never cached; a flood of unknown sales is bounded by 1,024
look-ups at a time instead, which leaves known sales alone.

A waiter has its own deadline, apart from its round's. Otherwise one who came just after a round began
could wait for two rounds to time out, 5.4 s.

## Server time

The router takes the median of the nodes' times, and carries it forward on the monotonic clock. With an
even number of nodes, the previous estimate picks a point between the middle two, so one wrong clock
of two cannot move it. A router that knows fewer than three nodes links to more just for this.
