# Old disks of a shard that had moved formed a second group

**Found by** a separately run test that followed up a gap which the model states.

**How it showed.** Three nodes were drained. Two came back on old copies of their disks and one on an empty folder. They elected owners
beside the real ones, and gave receipts far below the price.

**Cause.** The survey asked only the members that the old logs named, though the nodes' seeds named today's.

**Fix.** Before it is proven without a leader, a node asks its seeds and takes the newest copy of the directory. If that lists members from
later in the log than any answer reaches, they must answer too, and they answer with a removal.

The first fix gave the seeds 2 s and then went on, so the second group still formed while today's nodes were down. Now the nodes in the copy are asked
too, and time alone ends the wait only where silence can hide nothing. A quorum of today's members have whole disks, and any one that answers brings the
newer copy. So if they are known at all, a quorum of known nodes is silent, and the node waits for that. It also waits for a seed that the copy has never
heard of, since that says that the options are newer than the disk. A word from the directory's owner, or a vouch, ends either wait.

**Cost.** After a power cut, a silent node delays recovery by 2 s. With two of them that hold replicas, every shard [waits for an operator's
word](silent-nodes-stop-all.md). A retired seed holds up recovery if it is spelt otherwise than it advertised itself, until it is taken out of `--seed`.

**Wrong turns.** Waiting for every seed would let one retired node stop every recovery. Asking all nodes at once, from every new replica, would have each
node of a growing cluster dial every other, so only the directory's replicas do that, and the others after 2 s without its word.

**Tests.** `RecoveryTest` and `SecondHistoryTest`.

**What remains, and why no fix exists.** Take two runs. In one, three nodes lose power and return. In the other they return on copies from before
three others joined and took everything, with their first options, and nobody calls them. They hold the same bytes and hear the same things, so they act
alike, and the first must recover. The same holds with one silent known node in both. `known-issues/old_disks_form_a_second_group.py` shows it.

A second reader found no gap in that, given that a power cut must heal unaided. Asking for `gavel vouch --no-old-disks` after every power cut would close it, at that price.
Today's nodes could also keep calling the drained ones, and would win only if they called first. Gateways remember tokens only until they restart.
