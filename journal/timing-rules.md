# Timing rules in detail

[The manual](../docs/timing.md) says why a close waits, an end moves or a bid is refused. These are the finer rules of 0.7.0, which matter only when one reads a trace or changes the code.

## Wrong wall clocks

A gateway whose wall clock is over 3 s from most ledger nodes' logs a warning, and dates and checks tokens by theirs.
If that clock jumps by over 3 s, the gateway listens to them for 1.5 s before it issues a token, refuses one, or takes one that expires within the jump. Meanwhile such bids wait, and other such requests get 503 `keys_unavailable`.
Gateways report their wall clocks too, as a check on that quorum. The time is *disputed* if more than half of the clocks that the owner hears agree on a time that is 2 s or more from the shard's or its quorum's.
No timed lot then closes, `gavel status` says why, and the wait is given back when the clocks agree. A shard that is 2 s ahead of both its quorum and that majority stands still until they reach it.

## Gaps, slewed clocks and relays

The gap for a bid that was turned away also protects its sale's earlier bids. The watermark may therefore pass those, so that other sales' closes need not wait for an overloaded sale's queue.

Monotonic clocks can be slewed, and stop while a machine is suspended. A lane follows both by its round trips, and an owner allows for a step of its shard's time, which delays closes by as much for about 2 s.
A bid that either may have dated to the wrong side of an end earns a gap.

A lane that cannot reach a node directly tries to reach it by way of other ledger nodes, so one broken path need not cause a gap. If most of its own cell is out of reach, it tries four nodes of other cells too.

## Sickness and blame

A lane is *sick* while its round trips are slow, it loses packets, it turns bids away near an end in their sale, or it moves ends with bids that it cannot date.
Sickness adds up and health works it off, so a passing fault costs no lease. A third bout of turning bids away, each within a minute of the last, revokes the lease however brief the bouts are.

A gateway that is to blame for a lost lease goes on probation under its name, so a restart clears nothing.
It regains the lease after a [spell of health](../docs/limits.md#closing-and-leases), which grows with each relapse.

The trouble may also be the shard's own. So a lane is blamed only while at least half of the lanes are sound and one of those takes clients, and an overloaded owner revokes nothing.
A lease that is lost without blame returns as soon as its lane is heard. Probation is cut short while most lanes are unsound, or no other takes clients.

## A lane without a lease, or cut off

A lane that has lost a lease delays only the sales that its bidders have used in the last 10 s, by up to 1.3 s. It moves ends only once, for bids that it refused in the silence that cost it the lease.
So it sends the shard's bidders elsewhere.
Their streams get `reconnect`, and each HTTP answer has `Reconnect: true` and ends its connection. Watchers stay.
The lane answers bids with 503 `outcome_unknown` at once, but still passes them on, since they may arrive before the retry does.
With most of its leases lost, it also fails `/readyz` and refuses new streams.

A lease can expire where no word reaches the lane. So a lane gives its lease up after 1.5 s in which it hears the owner but is not heard.

A lane that has heard neither an owner nor a majority of the replicas for 1.5 s is *cut off*. It refuses the shard's requests, and adds `Reconnect: true` to its HTTP answers to the shard's bidders.
A guest then gives its lease up too. A lane in its own cell keeps its streams, because the shard itself may be down, and every gateway would then send its bidders to the next.
It marks its lots stale instead, and fails `/readyz` if it has lost its whole cell. The bundled clients move once another gateway shows them the lot.

## Overload

- **An owner grants credit.** It tells each lane how many commands it may have unanswered, so that all lanes together queue at most a quarter of a second's work. It grants less during a lasting overload.
  Further commands wait in the lane, where houses take turns, then their sales, then the callers in each.
- **An owner logs only what it can soon apply,** because a logged command can no longer be refused. Its [queues are bounded](../docs/limits.md#nodes) too, and no one sale can take all the room for reads or watches.
- **A lane bounds its input.** Each turn of its loop gives a few milliseconds to each kind of work, so that none can starve another. Signed-in clients get the most time, and uploads, handshakes and pings the least.
  When a lot closes, its whole audience asks for the next, so pages that have not bid get a queue of their own for that.
  The sweep always gets at least a ninth of the time. If a stream's input would wait over a second, its first few bids are placed and the rest are refused.
- **Clients hold back.** The bundled ones retry one bid at a time, and [limit their copies and dials](../docs/stream.md#a-silent-gateway).

A wait inside a lane must not cost a bidder the lot. So a bid is dated from when its wait began, and holds the watermark back meanwhile.
A lane also times how long input lies unread in its sockets, by sending itself markers along the same path. From 100 ms that wait delays closes, and bids are dated by when the kernel received them. From 500 ms a date allows for the whole wait.
An overloaded lane therefore delays the closes of the house that overloads it, and moves the ends of those whose bids it refuses, until it [loses its lease](../docs/timing.md#leases).

## An arriving crowd

A lane begins only a few TLS handshakes in each turn, and no close waits for them. While [a crowd](admitting-a-crowd.md) is arriving, the sweep gives up half its time and favours earlier watchers. Newcomers' prices can then take six times as long,
but nothing else is put off. At a broadcaster, up to 2,000 newcomers go ahead of the sweep for up to 1.5 s, as when [another has died](a-machine-dies.md).
