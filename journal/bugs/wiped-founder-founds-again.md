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

**Tests.** Two cases in `SecondHistoryTest`.

**Options.** An id in the handshake would need a place on disk before the directory exists, and a rule for clusters that have none. The
policy is already copied to every node and kept in backups, and its missing field reads as the oldest cluster there can be.

**Why the rest has no fix.** A sole founder with no other seed, on an empty machine, has exactly the inputs of its first start, which had to found a
cluster and serve. Only something outside the command line could differ. A mark beside the secrets is lost with the machine. Serving nothing until three
nodes have joined would end clusters of one, and founding by a separate command would break every documented first start.
`known-issues/wiped_founder_serves_nothing.py` shows it.

A second reader agreed, and found that the claim needs its condition: there is no fix *that keeps a first start serving by itself*. Any option is repeated with the command
line. What could differ is this.

| Outside the command line | Why it is not used |
|---|---|
| An operator's word after the start, as a lone node needs after a reboot | It would end the bug, but a cluster of one that 0.3.0's `--found` starts would then hang. The bug needs `--found` against its help text, a lost disk, and every other node down |
| The witness, if the disk was lost with no reboot | It cannot tell that from an operator who empties the folder to begin again, and it is gone in the usual case |
| A gateway that kept running | It is gone after a power cut, which is what takes the other nodes down |
| The accounts system | A house's own has no way to be asked, and any is empty until a lot has closed |

Bids for the real cluster's sales get 404 there, and no receipt. Receipts are lost only for a sale that staff enter again before a member returns.
