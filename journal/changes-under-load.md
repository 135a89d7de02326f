# Changes under load: heirs, cold nodes and gentle stops

**Problem.** Doubling the ledger nodes took receipt p99 from 34 to 261 ms, and replacing one from 35 to 77 ms
([scale.md](scale.md)). A rolling restart cut off HTTP requests. One survivor took all of a dead owner's shards, and
`gavel down` passed shards round for 3 s.

## The rig or the product?

Those runs shared seven cores with the starting JVMs. `PIN=1 bench/operations` gives each node two cores of its own from
its first instruction, on a quiet 32-vCPU machine, and throws away the cluster's first run. The disk is still shared.

Receipt p99 in ms at 2,000 bids a second, calm and then during the change. Every run is listed.

| Change | Before these changes | After |
|---|---|---|
| Three ledger nodes become six | 4.0, 94.5 | 5.2, 7.1; and 3.9, 9.5 |
| A node loses its disk | 3.2, 7.0 | 3.3, 6.4; and 3.4, 5.6 |
| Rolling restart, ledger nodes only | 3.4, 6.5 | |
| Rolling restart, six gateways too, no balancer | | 4.2, 8.5; and 5.2, 6.7 |
| The first 55 s of that, on a host that kept the CPUs waiting for 245 s | | 5.7, 44.1 |

So replacing was mostly the rig's doing, and doubling was the product's: it had stalls of 130 to 280 ms for as long as
replicas moved. The aim of at most twice the calm figure is now met in four of the six quiet runs. One doubling missed it
(2.4 times), and one restart barely (2.02). No run had a violation or an unanswered bid. One restart had 2 lost connections
in 210,000 bids, both answered on a retry, and the others had no error.

**Unexplained:** both full restarts had stalls of 120 to 230 ms at about 50 s and 88 s, when no ledger node was changing.
A calm run of that length was not made, so they may have nothing to do with the restart.

## What changed

- **A node says when it is cold.** The flag travels in its reports and in its pulses to fellow members. The directory
  moves no replica to it for balance and gives it no shard with sales to own. Repairs do not wait, because a missing copy
  matters more than a slow one. Rehearsing before joining would have needed no flag, but would have delayed those too.
- **A restarted node rehearses at once if warm nodes own all its shards.** It used to wait 20 s for a lull, and then count
  as warm without ever having owned anything. A ledger's turn in a rolling restart fell from 22 s to between 7 and 14 s.
- **Catching up is paced.** A new replica was sent up to 64 appends of 256 KB in one turn of the owner's thread. Entries
  that are already committed now go two appends at a time.

- **Followers share a budget for each turn.** With a million pending lots in the log, a wiped node applied a catalogue in
  each of its twelve shards in one turn, and went deaf for seconds. Its links were dropped as silent 18 times, and it took
  110 s to catch up. Now it is 2 times and 37 s. Those are single runs on a busy machine, with one core a node.

The first three were timed together, and with other work on the bid path, so the figures do not say what each is worth.

**Snapshots are still sent on the node's own thread, unpaced,** one acknowledged 64 KB chunk at a time for each shard. Every
run above caught up from the log. One run with 2.5 million pending lots, on the busy machine, took receipt p99 from 15 to
35 ms, and was stopped after about 45 s with no shard yet caught up.

## Heirs

Followers stand in order of name, which avoids split votes ([fast-failover.md](fast-failover.md)) and hands every shard to
the same survivor.

| Option | Why not, or why |
|---|---|
| Let the directory even them out sooner | A second change of owner for each moved shard, while a member is missing |
| Rotate the order by a hash of the shard | Four shards still all go to one of two survivors one time in eight |
| Each follower deals out the shards that it knows the dead node owned | Followers know different shards, so they would disagree |
| **The owner names an heir in each heartbeat** | Chosen. It knows all its shards, and who is current, cold or leaving |

Only the last was built. The heir merely stands first, so a longer log still wins. The same deal serves SIGTERM. Since
pulses say who is leaving, nodes that stop together offer each other their shards once or twice and then give up, within
about 250 ms. A planned transfer is now repeated only while the owner's own report shows the heir linked and current.

## Stopping a gateway

Two causes cut off HTTP requests, and one was the load tool's.

- The gateway closed every idle connection at once, under whatever requests were on their way. HTTP/1.1 cannot warn an
  idle client. So the gateway now answers one more request with `Connection: close`, and closes only a connection that
  has been quiet for 5 s. The race remains for those, and such a request was never read.
- The load tool could send a bid on a connection whose last answer had said `Connection: close`.

**A wrong guess** was that this would be all. Behind HAProxy with TLS on both sides, and everything on five cores, a
restart still cost 161 errors in 50,000 bids, all while the second gateway stopped. It shed 500 connections a second, new
streams took up to 2 s to open, and a bidder's old stream took bids for only 1 s more. With 5 s of notice and 200 a second,
a run that restarted both gateways, added a ledger node, drained one and killed another had no error in 37,500 bids. Its
slowest receipt took 134 ms, against 2.3 s. Each is one run. The price is a stop of 8 to 12 s instead of 3 to 5.

## Following the manual

The deployment in `docs/operations.md` was run on one machine's own address, with its HAProxy and Prometheus settings
as printed. systemd was not tried. One thing was wrong: a second after a restore, `gavel status` said healthy while every
shard had one copy, because the other nodes were answering but not yet registered. They now count.
