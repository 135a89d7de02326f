# Cells: no node's work grows with the cluster

## The problem

[Leases](leases.md) bounded what one sick gateway costs, but every lane still linked to every ledger node and held every shard's lease. In the simulator, going from 50 nodes
to 1,000 [multiplied](many-gateways-in-the-simulator.md#links-and-messages-before-cells) a ledger node's links by 16 and its idle messages by 13. With hundreds of gateways one is always falling sick,
and each cost every sale a gap. The floor is a cost that does not depend on the cluster's size: that of one cell, and a report to the directory.

## The options

No design has all three of these: any gateway takes any bid under promise 7 with no notice; a healthy close waits for nothing; a close does not depend on every gateway.
Cells give up the first, and only for a gateway's first contact with another cell's sale. Only the chosen side of each choice was built.

| Option | Why not |
|---|---|
| Leases on demand, with no cells | Behind a balancer every lane soon serves every sale. The rows "Unsteered" below show that: the mesh returns |
| Strict cells, which refuse each other's sales | One sale's crowd could not outgrow its cell, and a stale list would be an error |
| A tier of relays | [Built before](relay.md), and a minimum taken through a tree is still over every lane |

## Choices inside it

- **Having no cell means being at home everywhere.** So one cell needs no special case, 0.4.0 needs none, and every half-labelled state of a migration has more leases than it needs, never fewer.
- **The lane decides where it is a guest.** Each heartbeat names its node's cell, and a guest's watermark lists the shards that it wants. The owner gained one stage, `ELSEWHERE`, and no state.
- **A guest lists the shards that a node only follows, too.** Otherwise its first watermark to a new owner would read as a wish to leave.
- **There are still no lease numbers.** A guest believes "held" only after the node has echoed a watermark of this visit. The owner releases only once the watermark has passed the moment when it first heard the wish.
- **A bid does not wait for a guest's lease.** It keeps the date of its read. A signed-in read or watch asks for the lease on all of the gateway's lanes, so it is usually held long before.
- **A shard's cell is recorded by the state machine,** once all its replicas are there, and a move out of it is then ignored. That is what lets a power cut's wait leave out other cells.
- **The directory is in a cell like any shard.** Spread over all, it would wait for every node after a power cut, and two dead machines anywhere would stop new sales.
- **Replicas gather only once every node has a cell.** Otherwise the first cell to be labelled would draw all the shards.
- **A list is a function of the present offers.** Nothing is lent or returned, so a new owner of the directory needs no history, and a crowd draws back as its cell's room returns. Nobody is moved: that would cost reconnects to save links.
- **Lists are cached by cell on each ledger node, and by sale on each lane.** The directory's owner then hears at most one question from each node for each cell in a period, however many visitors come.
- **A page's content security policy names the gateways of the moment.** Naming all would take tens of kilobytes, and a wildcard would let an injected script reach more. A gateway that is listed later is a failed dial to an old page.

## The thresholds of steering

In version 0.7.0, a gateway's weight is the number of clients for which it still has room, by the speed of its writes in earlier storms. Steering stops at 85% of its limit of connections.

A price reaches a gateway's watchers sooner when they are fewer. So a cell that is over a quarter full, and clearly fuller than the cluster's average, borrows other cells' gateways. Beside broadcasters it waits until half its places are taken.
For each of a cell's gateways that is 85% full, the list also names one of another cell, with a small weight. If the directory hears none of a cell's ledger nodes, it lists that cell's gateways for ten minutes more, since they may still reach them.

Pages are moved off a broadcaster that has 7% more than its share, or has been unfit for 15 s, but not in a storm or within 10 s of a watched lot's end.

## The invariants

| Invariant | Checked by |
|---|---|
| No end is final until every lease, and every grant under way, has vouched for it or a gap covers it | The model; `IN_TIME` in every seed, for guests that hold a lease too |
| A lease ends only by a release, or with a gap. Silence is no release | The model; `leases/guest.txt`; `TrackedLane.move` stops the node on an illegal step |
| A watermark passes no unanswered bid that may be the shard's | `WatermarksTest`, `UnroutedBidTest` |
| With no leased lane that takes clients, nothing is final | `leases/guest.txt`, `GuestTest` |
| An overtaken message changes nothing | The model's `ANY_BEAT`, `OLD_ANSWER` and `OLD_GRANT` |
| Promises 1 to 6 rest on no lease, cell or list | One seed in six has two cells, with clients that use any gateway and every kind of fault |
| A lane that wants no lease neither delays nor moves an end | `GuestTest`, under all 20 sicknesses; `TrackedLane.grant` refuses it |
| A node's idle links and messages do not depend on the number of cells | `TrafficTest` |

With `GUEST`, the model has a lane that leaves and returns. Three ticks and two owners give 31.0 million states and no lost bid, and both planted bugs lose one. Four ticks did not fit in 4 GB.

## Links and messages

From `simulate traffic 22 28 1` and `simulate traffic 440 560 1 20`. Each figure is the median node's, and messages are those sent and received in a second.

| | A ledger node's links | Its messages | A gateway's links | Its messages |
|---|---|---|---|---|
| 50 nodes, idle | 35 | 687 | 22 | 332 |
| 1,000 nodes with no cells, idle, before this change | 568 | 8,648 | 440 | 6,600 |
| 1,000 nodes in 20 cells, idle | 36 | 668 | 22 | 330 |
| 50 nodes, loaded | 34 | 931 | 22 | 421 |
| 1,000 nodes in 20 cells, steered | 37 | 844 | 25 | 439 |
| The same, unsteered | 513 | 8,744 | 409 | 7,345 |

The directory's owner is the exception: 467 links and 1,599 messages when idle, against 49 and 988. One other ledger node had 368 links just after the cluster formed, and none had over 49 in the steered run that followed.
A steered gateway's three extra links are probably left by staff, who set the sales up through any gateway.

## On real processes

From `bench/cells` on one 32-core machine, with gateways of one lane, on a build whose ledger nodes still rehearsed after their start and used only the quick compiler. Each cluster was started once.
Links are the median node's. CPU is the mean node's share of a core, in three successive windows of 8 s.

| Ledgers, gateways, cells | A ledger node's links | Its CPU, % | A gateway's links | Its CPU, % |
|---|---|---|---|---|
| 6, 12, 1 | 18 | 6.7, 7.4, 6.4 | 6 | 1.4, 1.5, 1.4 |
| 48, 96, 8 | 21 | 44.6, 16.6, 9.9 | 6 | 1.7, 1.5, 1.4 |
| 48, 96, 1 | 105 | 27.5, 14.6, 14.0 | 48 | 6.9, 6.5, 6.5 |

The ledger nodes in eight cells were still ending their rehearsals, so 9.9% is only an upper bound, and is 1.5 times that of the small cluster. [A later run](large-clusters.md#the-aims) gave 1.2 times, and timed receipts.
The storm of one cell has not been timed against the commit before cells.

With one gateway of the 96 frozen for 2 s in 3, none of 140 lots in the other seven cells moved, and the latest closed 7 ms after its end. In its own cell 19 of 20 moved, by 2.8 s at most, as they did with one cell of 12.

## Other costs that grew

| Cost | Now |
|---|---|
| Each lane kept and walked every node's copy of the roster | Equal copies are shared, and hold only the lane's cell |
| Any change of nodes went down every link | Only to the lanes of that cell |
| Every lane tried four relays to a dead node, every 0.6 s, until an operator drained it | After 10 s it tries every 10 s, unless a shard lacks an owner. A node that holds no replica leaves the roster |
| A bid with a forged token or a mistyped sale held all of its lane's shards | It is reported under its sale, for up to 16 sales |
| A failed report was repeated at every tick | After a quarter of the reporting period |
| Each lane asks every 5 s where each sale in use is | Unchanged. Any node answers from its copy, and with steering the rate for each node is that of one cell |

## What I got wrong

- **I ordered two answers to one heartbeat by the lane's clock,** in case an old "I have left" overtook a new request. A release needs a watermark from after the owner heard the wish, which an old one never is. The model is safe without the order, so it was taken out.
- **A gateway's first links to other cells lingered for a minute.** Spares were kept as long as wanted nodes are, and a new cluster's first nodes were registered without their cells. `TrafficTest` showed both.
- **The script took the plateau of the ledger nodes' rehearsals for calm,** which spoilt their figures for idle CPU.

## A separate check

A separate check ran these once each, on prepared servers, on four cores of a machine with a load average of 45 to 110. So they say nothing of speed. Unless a row says otherwise, there were two cells of three ledger nodes.
The first three record every request of four busy sales, with snipers at every end and clients that use any of four gateways, and replay the rules against that record.

| Run | Found |
|---|---|
| Owners killed and paused, and the cells cut apart for up to 1.2 s. 23,566 bids | No bid that was read in time got `closed`. One guest lost its leases after repeated cuts, and bidders who stayed on it got only 503s for as long as they retried |
| Owners paused, and the cells cut apart twice for 3 s. 18,596 bids | Promises 1 to 4 held. 84 bids were refused as `closed`, all of them first sent to a guest that was cut off. That is the limit for gateways that are cut off, but a guest passes `/readyz` meanwhile, and a client's next gateway may be cut off too. The promises now say so |
| Every node killed and restarted into its cell, while owners were killed and paused. 25,877 bids | Every shard got a cell, and no bid was lost. Six 503s came within 2 s of a close. The three that were examined came from a restarted gateway on probation |
| A power cut after which only one cell's ledger nodes return, for each cell | Its sales answered within 7 and 10 s of the start, through either cell's gateway. With the directory's cell down, restarted gateways list nothing |
| A power cut that loses a node, and a vouch, in each cell, with and without an archive. Then a restore from the archive, and one from a backup | The other cell served during each wait. All 30 answers of each run were repeated byte for byte, and every restored shard got a cell. The backup put a sale in another cell than before |
| Two pages in Chromium and the Java client, with one ledger node and two gateways in each cell | The pages were steered home. All three went on bidding when one home gateway was killed, and then the other. The pages had every gateway as a `--peer` |
| `gavel load hard-close`, steered, and unsteered with its owner killed, and `evening` | No violation, and no gateway lost a lease |
| A flood of anonymous connections | [One bidder could keep a lot open](unread-input.md#a-crowd-at-the-door-kept-a-lot-open) |

Reading found that **a bidder who only watched could lose the guest's lease.** A lane forgets all routes when any shard is recovered, and a visit waited for some request to find its sale again. A visit now asks once itself (`GuestTest`).

| Changed test | Second reading |
|---|---|
| `IN_TIME` excused any lane with a cell that did not believe that it held the lease | Too loose: that took in home gateways, lost leases, and a guest that never asks. The simulator now decides who is a guest, and an answered bid ends a first contact. Seeds 0 to 1,499 passed |
| `InTimeTest` froze an owner for 260 ms, not 290 | Looser. Freezes of 290 to 420 ms are back, and the end may move only if the shard changed owner |
| `SickGatewayTest` looks at four seeds for a gateway that refuses | Stricter in what it forbids. It still sets no bound on how far those ends move |
| `WatermarksTest` expects waiting bids by sale | As strict. It would also see a bid reported for every sale, and `UnroutedBidTest` covers the owner's side |
| `WrongClocksTest` adds its slow lane later | As strict. It still fails if a bid that cannot be dated earns no gap |

## What remains

- A guest's first watermark goes only to the nodes that it can dial. Relays follow after a second, as for any link.
- Sales are placed by their owners' load, not by their gateways', and a shard never changes cell. A cell cannot be retired.
- [Large clusters](large-clusters.md) has the other costs that grew, a new rule for lending gateways, and later measurements.
- The watchers of a lot still cost its owner a write for each lane, so a crowd that has spread costs what it did before.
