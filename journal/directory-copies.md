# The directory is copied everywhere, but only its owner gives orders

**Problem.** Known sales must run while the directory has no quorum, even through a gateway that has
just restarted, and no node's work may grow with the cluster.

## Copies

| Option | Why not, or why |
|---|---|
| Every node is a Raft learner of the directory | The leader would feed 1,000 followers |
| Every node pulls from the directory's owner | 4,000 pulls a second on one loop, and each change sent 1,000 times |
| Gossip among the nodes that share shards | Those sets are not connected. In the 999-node test every node had just 2 peers |
| **A tree of pulls, 8 children a node** | Chosen |

Only the tree was built; the others were ruled out on paper. Facts are replaced but never deleted, and
each carries the revision of its last change, so "all since revision N" can be answered by any copy,
and pages may come late or twice. Each node works out its parent from its own copy. Two nodes that
disagree about the tree do no harm.

Reports do go straight to the owner, since it needs all of them to plan. Their period stretches with
the cluster instead: 250 ms up to 50 nodes, 5 s at 1,000.

Measured with real agents over an ideal log, in virtual time (`LargeClusterTest`):

| Nodes | All shards formed | Asks a second: owner | Next busiest node | Dead nodes replaced, with a 30 s delay |
|---|---|---|---|---|
| 120 | 2.0 s | 222 | 32 | 3 in 32.5 s |
| 999 | 33.5 s | 231 | 32 | 20 in 37.0 s |

What still grows: the owner keeps a link to each node, every node stores every fact, and one planning
pass at 1,002 nodes and 4,008 shards took 2.3-3.4 ms on a busy machine. It runs once a second, on a
loop that also serves bids.

## Orders

The tempting design lets each node act on its copy: "I should hold shard 7, and it is unformed, so I
found it". A copy can be as old as a disk. Three nodes restored from early images would found a live
shard again, empty, and two owners with different copies would move one replica back and forth. So a
copy is used only for routing, where a stale answer costs a redirect. Founding and moving happen only
in answer to a report, after the directory's owner has confirmed itself with a quorum, and an answer
more than 500 ms old is thrown away. Denying that a sale exists needs the same confirmation.

## What went wrong

- **"Formed" was declared too early.** A shard counted as formed when it first had an owner. The seeded
  simulator then hung one with a single lost disk: another founder had never synced, so two of three
  voters were blank, and founding had stopped. It now counts only when every founder holds the log.
- **Dropping replicas was written twice.** The directory had an order for it, with its own guards
  against staleness. The Raft core already tells a removed replica, from a committed position, which
  is safer. The order was deleted.
- **A second process under a live name** was refused by the directory but kept running, with links
  that other nodes file by name. It now stops itself. For the few seconds before that it is a hazard.

## A copy of a later epoch

After a vouch, the directory's owner recalls into its log whatever its own copy has and its replica lacks. A copy of a later epoch replaces the whole replica, so
[it is offered only if it is whole](large-clusters.md). A separately run test of that flag found two more faults, on the real records and state machine but not on processes.

| Fault | Fix |
|---|---|
| A whole copy was recalled a page at a time. If the owner fell after the first page, its successor had neither epoch whole, and 1,501 of 2,500 sales were lost | The copy is recalled in one entry |
| A copy whose last page held exactly 1,000 facts stayed partial until the directory next changed, so a vouch passed over it | A whole sender's word that there is no more now completes a copy, even if it brings no fact |

An entry holds 8 MiB of facts, so from format 5 the copy is [staged in the replica](bugs/large-directory-recalled-in-pieces.md) instead.
