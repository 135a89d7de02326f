# A node of an earlier cluster spoilt a new one

**Found by** two separately run tests of the operator's tools. **Fixed for founders in 0.4.0, and for nodes that join in 0.5.0.**

**How it showed.** A cluster was founded afresh with the secrets and addresses of an earlier one, a node of which still ran. In about one run of two, the new one listed that node in shards
that had no owner, and said NOT SERVING even after the node was stopped. If the leftover ran 0.3.0, it was listed every time. After a power cut, the new cluster's sales then
answered 503, or were routed by the old directory.

**Cause.** Clusters are told apart by their founding time, which founders do not have until the directory's first entry, and which 0.3.0 never states.
Until then the directory's owner registered any node that reported, and founders took any shard's log. A registered node is asked for its copy after a power cut, and the higher revision wins.

**Fix.**

- A directory with no policy takes no report from a node whose copy is ahead of it.
- A node that has founded a cluster, and has no copy yet, takes a data shard's messages only from founders and seeds.
- A cluster that has a founding time and is at format 3 ignores releases before 0.4.0. A sole founder stops if one calls it as a member, as it does for 0.4.0.
- Control messages state the founding time too, because a link can open before a node knows it.
- One of several founders no longer stops as "a new cluster of one" just because the others have yet to register. The simulator found that.

The directory's own shard is still taken from anyone. A leftover that holds it looks just like a live cluster whose founders were wiped, so they may join it and found nothing.

**Cost.** An empty 0.3.0 node that is pointed at a cluster founded by 0.4.0 is missing from the status, and shows only in the logs. Control messages grow by eight bytes.

**Tests.** `EarlierClusterTest`. Both forms were also run with real processes, the second with 0.3.0 itself.

**What remained in 0.4.0.** An empty node without `--found`, at an address that leftovers still call, can take the log of a shard that two of them lead. It can also copy their directory before its seeds
answer, and is then ignored. `theyAreKnownToLeaveOneOnANodeThatOnlyJoins` pins the first. New secrets for a new cluster avoid both.

**Tried for that.** Such a node ignored callers other than its seeds until it had a copy, for up to 10 s. That passed 150 simulated runs. It was left out because it also delays every ordinary
join and rebuild, and there was no time to run the gate's seeds with it.

**Wrong turn.** At first a directory with no policy refused every node that had any copy. But a node can be registered before the policy is, so ordinary foundings were delayed, and the simulator's runs shifted.

**In 0.5.0.** [Cluster ids](../cluster-id.md) replaced all of this. `EarlierClusterTest.norOnANodeThatOnlyJoins` is the former pin, turned round.
