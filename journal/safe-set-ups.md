# Set-ups that were unsafe unless someone had read the manual

A review of 0.6.0 against the services around it found five places where the shipped files or the defaults gave up a guard, with at most a warning.

| What happened | Options | Chosen |
|---|---|---|
| Both shipped deployments had `--archive` commented out, and `gavel init` founded them all the same | Ship a placeholder bucket: settlements then wait, which looks like a fault. Refuse in the ledger: a running cluster without an archive could not be upgraded. Refuse at the founding | The last. `--no-archive` declines one. "Beyond loopback" goes by the advertised addresses |
| A pod's secrets are read-only, so a ledger could keep no notes | Refuse to start: a rolling upgrade would stop at its first pod. Keep them on the data volume: they would go back with it. A folder of their own | `--notes`, with its own claim. The status names a ledger that cannot write them, and the ledger keeps trying |
| A witness on ext4 got the same two inode numbers in turn, so bytes from two starts ago passed for current | Add the marker's birth time, which mends that but not a snapshot of the whole file system. Refuse a disk | Refuse. The option's help always said "in memory", though most of our own tests did not obey it |
| The SDK skipped a pod's web identity, as its `sts` module was not shipped | | Ship it. `WebIdentityIT` runs the shipped jars against a stand-in, and fails without that jar |
| A kubelet's probes passed for the balancer's checks | Below | `--probes` |

## A dead balancer under Kubernetes

A gateway takes its balancer for dead when its checks stop. The kubelet's probes came to the same port and never stop.

| Option | Why not |
|---|---|
| Tell probes by their `User-Agent` or a query | Checks are counted at the connection, so that a balancer's bare TCP checks count too |
| Let gateways call their own public address | kube-proxy answers a balancer's address inside the cluster, so the call proves nothing there. This is from its documented behaviour, and was not run |
| Ship HAProxy in the manifests | The cloud's balancer in front of that can die just the same |
| **A second port for probes, and a balancer that checks the pods** | Chosen |

That left a pod that starts while the balancer is dead: it never had checks to miss, and counted as a way in after a minute. Now a gateway with `--checks` waits for its first check, or for a client.

The annotations that make a balancer check the pods are AWS's, taken from its controller's manual and never run. A balancer that can only check machines cannot be watched at all.

A gateway that is back from failing `/readyz` waits only for its drain time. With `--balancer`, only requests from there prove that bidders can reach it. With `--checks` alone, any signed-in bidder's do, even one who goes round the balancer.

## A wrong guess

I first set the "no archive" flag in the status that a member of a cluster gives, and a unit test of `gavel init`'s decision passed. An empty node answers from `Joining`, which builds another status, so the real command founded the cluster anyway.
The container drill caught that, and `InitIT` now plays it on a real process in place of the unit test.
