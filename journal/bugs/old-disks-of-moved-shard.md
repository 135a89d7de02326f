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

**Tests.** `RecoveryTest` and `FormerMembersTest`.

**A later fix: today's nodes call.** The argument below needs "nobody calls them", and a third reading saw that this was a choice. In the case that showed the bug, today's nodes were running, and
had the old addresses in their directory. Now the directory's owner calls every node that holds no replica (`FormerMembers`). The call is a pull, which states the caller's revision and needs no
new message. A node that has just started listens for 1.5 s before it believes its disk, takes a caller's newer copy, and so learns of today's members.

That costs up to 1.5 s, counted from a ledger's start, in each recovery that has neither a proven quorum nor a directory's owner. A retired address is dialled four times a second for good, which a firewall may show.
The first try listened for 1 s, and lost the race in two of three simulated runs: a link to a rebooted machine takes up to a second to be found dead.
`FormerMembersTest.oldDisksThatNameNoneOfTodaysNodesAreCalledByThem` shows it.

A separately run test of this fix founded a new cluster on retired addresses, with the same secrets. Its empty nodes took the old cluster's copy from the call, and were given live shards.
An empty node now ignores such a call, and a founder copies from no caller. `FormerMembersTest.aNewClusterOnRetiredAddressesIsNotDrawnIntoTheOldOne` shows it.

The same test had a leftover 0.3.0 node of another cluster call during a power cut. Its copy was taken as newer, and hid a sale. A node with a disk now heeds only the owner's own kind of call,
which 0.3.0 never makes. Only that test's script shows it.

It rests on time, so it narrows the bug and does not end it. It fails if today's directory has no owner, cannot reach the old addresses, is stalled, runs 0.3.0, or has dozens of retired nodes to call in turn.

**What remains, and why no fix exists.** Take two runs. In one, three nodes lose power and return. In the other they return on copies from before
three others joined and took everything, with their first options, and nobody calls them. They hold the same bytes and hear the same things, so they act
alike, and the first must recover. The same holds with one silent known node in both. `testing/known-issues/old_disks_form_a_second_group.py` shows it.

A separate review found no gap in that, given that a power cut must heal unaided. Asking for `gavel vouch --no-old-disks` after every power cut would close it, at that price.
Gateways remember tokens only until they restart.

## In 0.6.0

Old disks can be told only by something that did not go back with them. There are three such things.

- **The archive.** A disk that no witness speaks for now waits for the store, where it used to go on after 3 s. A power cut that takes the store too therefore stops bids until it returns, or until `gavel vouch --no-old-disks`.
  `ArchivePowerCutTest.oldDisksFormNoGroupWhileTheStoreIsDown` shows it. Three tests there relied on going on, and now give that word.
  One of them required that a power cut of all three nodes and the store stops no bid. No system can pass both it and this one, since the nodes hold the same bytes and hear the same things.
  The same goes for two reboots beside a node that never stopped, which cannot tell that they were down from its having been cut off (`twoOldDisksFormNoGroupWithANodeThatWasCutOffWhileTheStoreIsDown`).
  The old check stands for every other case: `aPowerCutStopsNoBidIfItSparesMostNodesOrTheStore` and `aLongStopWithNoRebootNeedsNoStore`.
  A separately run test found that an empty mount point passed for an answer, so the store must now be the one that the disk names. And `StoredDataIT` found that a cluster of one replica, copied without its archive, never started. Such a cluster is exempt, as from the other waits.
- **The rest of the machine.** Every ledger now keeps the note of peers that a sole founder did, beside its secrets. A noted node that the disk does not know is waited for like an unknown seed.
  `FormerMembersTest.oldDisksWaitForLaterNodesThatTheirMachinesHaveNoted` shows it. The script no longer showed the bug, and now discards the notes too.
- **An operator.** Asking for that word before every recovery without a leader was tried, in its plainest form. The simulator's seed 1 never made progress again, and 36 of 56 scripted tests of power cuts and old disks failed.
  Every power cut would halt closes and settlements until someone came. That is a common fault, and this bug takes a majority of disks put back, which the promise does not cover. It was undone.

What remains is a cluster with no archive whose machines are put back whole, or cannot write their notes, as pods cannot.
