# A wiped founder that was given `--found` again replaced the cluster

**Found by** a separately run test that followed up leads from reading the code.

**How it showed.** After a power cut, the sole founder of a cluster of three was started on an empty folder with its first command line.
When the other two returned with whole disks, they dropped their logs. The status said healthy.

**Cause.** An empty node founded without asking anyone, and nothing told one cluster from another, so the higher term won.

**Fix.** A founder first asks the seeds that are not founders, and joins if any has a directory. A sole founder waits for them without
limit, and listens for a second in case a member calls. One with no such seeds can still found again while the others are down. So the
directory's policy now holds the time of its founding, pulses carry it, and nodes ignore a ledger of another cluster. The
new cluster's only node stops when a member of the older one calls it.

**Cost.** A sole founder does not start while a node in its `--seed` is down, and says so. Until a member calls, a founder with no seeds
serves an empty cluster: nothing within its reach says otherwise. Gateways that have seen its tokens must be restarted.

**Tests.** Two cases in `SoleFounderTest`.

**Options.** An id in the handshake would need a place on disk before the directory exists, and a rule for clusters that have none. The
policy is already copied to every node and kept in backups, and its missing field reads as the oldest cluster there can be.

**A second fix.** The argument below dismissed a mark beside the secrets as "lost with the machine". But a data disk is often lost or emptied alone, and then whatever kept the
command line has kept the secrets too. So a sole founder now notes who has joined it in `SECRETS.peers`, and a later `--found` takes those nodes as seeds. It waits for them,
says so in the status, and joins them when one returns. Every later start keeps the note current, with or without `--found`. `SoleFounderIT` shows it.

It costs a small synced file whenever the list changes, written by a thread of its own. Beginning again in place of a cluster that has grown now needs that folder deleted, or the
noted nodes started empty. The note is filed by name and address, so clusters that share one secrets file do not meet.

| Instead | Why not |
|---|---|
| A bare mark that `--found` is spent | It would refuse a lone node that begins again, which harms nobody, and a wiped founder whose fellows are running, which rejoins by itself |
| Refusing to found where the note cannot be written | Secrets are often mounted read-only, and that first start must work. It warns |
| A line in the secrets file, which would travel with its copies | A ledger could then damage that file, and configuration tools would undo the line |
| A mark at the accounts system, as a recovery sends | It would outlive the machine. But no lone node could then start before its receiver, and a house's receiver that refuses the mark would stop a first start |

What remains is a founder that has lost the note too, could not write it, or has not been given `--found` since before 0.4.0.

**Why the rest has no fix.** A sole founder with no other seed, on an empty machine, has exactly the inputs of its first start, which had to found a
cluster and serve. Only something outside the command line could differ. The note is lost with the machine. Serving nothing until three
nodes have joined would end clusters of one, and founding by a separate command would break every documented first start.
`testing/known-issues/wiped_founder_serves_nothing.py` shows it.

A separate review agreed, and found that the claim needs its condition: there is no fix *that keeps a first start serving by itself*. Any option is repeated with the command
line. What could differ is this.

| Outside the command line | Why it is not used |
|---|---|
| An operator's word after the start, as a lone node needs after a reboot | It would end the bug, but a cluster of one that 0.3.0's `--found` starts would then hang. The bug needs `--found` against its help text, a lost disk, and every other node down |
| The witness, if the disk was lost with no reboot | It cannot tell that from an operator who empties the folder to begin again, and it is gone in the usual case |
| A gateway that kept running | It is gone after a power cut, which is what takes the other nodes down |
| The accounts system | A house's own has no way to be asked, and any is empty until a lot has closed |

Bids for the real cluster's sales get 404 there, and no receipt. Receipts are lost only for a sale that staff enter again before a member returns.

**A regression,** found by a separately run test of the note. `gavel up` waited for ever in a folder whose data and `cluster.json` had been deleted. It now forgets the note there.
Only that test's script shows it.

**In 0.5.0.** [Cluster ids](../cluster-id.md#a-sole-founder) replaced the founding time, and the node is held where it used to stop. A cluster that is founded by `gavel init`, or pinned, cannot show this.

**In 0.6.0.** The argument above holds only while a first start must serve by itself. `gavel init` has since become the documented way, so a sole `--found` now founds nothing on a node that listens beyond loopback: it waits for that command, or for a member's call.
That costs one command at installation. `SoleFounderIT.beyondLoopbackItFoundsOnlyAtAnOperatorsCommand` shows it.

On loopback it still founds, since the whole cluster is on that machine, and the note cannot be lost with it alone. The script deletes the note by hand, and so still fails. Several founders that are all wiped, and all given `--found` again, also found anew.

**Closing the script's case.** A sole founder that expects more replicas now waits for `gavel init` on loopback too, and [that command heeds the notes](init-on-an-emptied-ledger.md), as several founders now do.
`SoleFounderIT.oneThatExpectsOthersFoundsOnlyAtAnOperatorsCommand` replaces the script. An order to found that is repeated on machines with nothing left [cannot be told from the first](../what-waiting-cannot-fix.md).
[Several founders](wiped-founders-found-again.md) now wait for that command too, unless all are on loopback.
