# A cluster has an id

## The problem

In 0.4.0, nodes worked out which cluster and which restore they belonged to from clock readings in their pulses, after a link had opened. The later side won, and the other set its data aside.
Gateways and commands stated nothing. Each bug of that rule had added an exception to it:
[an abandoned restore](bugs/abandoned-restore-replaced-the-cluster.md), [an earlier cluster](bugs/earlier-cluster-spoils-a-new-one.md), [a wiped founder](bugs/wiped-founder-founds-again.md),
[an old directory](bugs/old-directory-answered-gateways.md) and [a restore on every machine](bugs/restored-on-every-machine.md).

A separately run test showed the worst case, in three runs of three. One ledger of three lost its disk, and the operator restored the last backup on it. Within 5 to 8 s the sound ledgers began to stop.
Once restarted, they set their data aside and copied the backup. A lot that had stood at 1000 was at 10, and the status said healthy.

No further exception could mend that, since a wanted restore beside old disks looks the same. So no node should choose.

## The design

Each founding and each restore draws a random id. It is in every greeting and data folder, and the handshake links only members of one cluster. A node never takes another id, and never sets data aside for one.
[The rules](../docs/consensus.md#which-cluster) replaced `RestoreDivide`, `RestoredSide` and the founding half of `Vetting`.

These alternatives were argued, and not built:

| Option | Why not |
|---|---|
| Let `gavel secrets` draw the id | A founding that is repeated on a wiped machine would have the same id, and so be a second history of one cluster |
| Derive it from the founding time | Every cluster from before 0.4.0 has the time 0 |
| Check it among ledgers only | A gateway follows the highest token that it hears, and a restore has the highest |
| Raise the wire version | Version 0.4.0 demands an equal one, so no cluster could roll forward |
| Draw a new id at a vouch | A vouch covers only some shards |
| Replace lives and the witness with members' ids | A copied or rolled-back folder has the same id |
| Keep a gateway's id on disk | Gateways have no data folder. A pin in the secrets file does the same |

`gavel init` and `--found` only name the founders, and share `Joining` from there. The first voter by name draws the id, and the others take it like any node that joins.

A restored node asks its seeds before it begins, because its first call to the receiver would fence the live cluster out. It gives silent seeds 8 s. It cannot wait for good: after a real loss they never answer.

## The folder

`log/` and `state/` share a random number, so neither opens beside another folder's. Spaces are still numbered from the clock. Deleting that was planned, but counting on from the highest space would use a
discarded one's number again, and an old `state/` of the *same* folder could then give a shard another's data.

Each setting aside makes a new `damaged/N/`. In 0.4.0 a second one deleted the first, which could hold the only copies of receipts.

## The receiver

Webhooks name their cluster. The plan was that the bundled receiver serves one id until an operator gives it another. That would have added a step to every restore, and stopped those that follow the guide of 0.4.0.
So at first a newcomer took over if the served cluster stayed silent for 5 s. That [was wrong both ways](bugs/rehearsal-took-the-receiver.md), and the rule is now strict.

At first a cluster called only once it had settled a lot, so a rehearsal captured the receiver of one that had not. We had thought that ledgers could not introduce themselves, since a house's own receiver expects only settlements.
Owners now announce their cluster every 2 s, by a request that cannot pass for a webhook: an `OPTIONS` with no body, sent only to the bundled receiver's path, and not repeated to a stranger. Having the receiver ask the ledgers
would need no such request, but works only with `--ledger`. An announcement displaces nobody, or a cluster that was founded by mistake during an outage would bar the real one for good.

## An empty node beside a restore

`OperationsIT` failed on a busy machine. A backup had been restored onto one node, an old disk put back in another, and the empty third joined the old disk's cluster. It would have waited had it heard both, but the restored node was slower to start.

| Option | Verdict |
|---|---|
| Wait for every seed, or for most | A node that replaces one of two lost ledgers also hears just one seed, and must join it |
| Give silent seeds some seconds | The race would only be rarer |
| Have a local restore pin the id | A running receiver keeps its old pin through the next restore, and old disks that are put back on purpose would not start |
| Tell empty nodes the id, by `--join` | Chosen. A restored folder has its id in the file `restored-as`, and a local cluster passes that on. Moving the folder away takes the choice with it |

The test now starts the empty node before the restored one.

## A sole founder

We had deleted 0.4.0's two guards against [a wiped founder](bugs/wiped-founder-founds-again.md), expecting `gavel init` and pins to replace them. But neither is a default for a command line that says `--found`, so that became less safe than before.
The note of peers is back. Noting the id instead would be simpler, but gives the node nobody to call, ignores the notes that 0.4.0 left, and blocks a new start even when every node has been emptied.

`LoneFounder` holds a node that is alone in its cluster when a ledger of another calls. Version 0.4.0 stopped it instead, but a supervisor would then restart it to serve again. A gateway with the old id only delays a founding, and holds no
running node: a forgotten gateway would otherwise stop a cluster of one that was begun again on purpose.

These are the cases on real processes, with the other ledger down and the founder wiped:

| What was left | Result |
|---|---|
| The note | It waited, and named the other ledger |
| Only a gateway with the old id | The gateway answered 503 in all three runs. The founder was seen to wait in one. In another, on overloaded cores, it founded, presumably because no call got through in the second for which it listens |
| Nothing | The lot got 404. The founder was held 0.9 s after the other ledger had started, and the answer became 503 |

## The hole in the first version

A cluster that began under 0.4.0 has to admit ledgers with no id, since they may be its own. At first every process of such a cluster did. Ledgers then compared the founding and restore times in pulses,
but gateways, commands and the receiver had no such check. Gateways that ran through the upgrade did not even learn the id, and since the format waits for the last gateway, that was all of them.

A separately run test upgraded a cluster, and then rebuilt one ledger as from an old machine image: 0.4.0 restored its last backup. The other ledgers kept their data. But the gateway showed the lot at 10 in 89 of 97 reads,
`gavel status` described the restored node's cluster, and the live one's settlements were fenced out.

| Option | Verdict |
|---|---|
| Check the times in gateways and commands too | Two more copies of the guesswork |
| Only ledgers link to a ledger with no id | Chosen. A gateway still reaches a true member by relay, through a ledger that has checked it. A pinned process already behaved so |

Gateways and commands now ask their seeds every 2 s until there is an id, and the receiver refuses a call with none once it knows one. The same test then read 1000 every time, and the next lot settled.
The cost is that a command cannot ask a late ledger of 0.4.0 about itself, so its fellows now report it as not upgraded.

## Attempts that failed to break it

Each was run on real processes, once unless a number is given.

| Attempt | Result |
|---|---|
| Ledgers killed, rebooted or wiped within 0.3 s of the id being drawn, with `init` killed too, or with `--found` | Healthy in 10 runs of 10. One needed `init` again: the only node with the id had been wiped |
| Each ledger killed three times as it first opened its folder of 0.4.0, more kills until the format rose, and then a power cut | One id, and all 558 receipts came back byte for byte |
| A power cut as the new format was logged, another as the id was, and a third just after | The first id was never committed, and nobody took it. All took the second, and all 168 receipts were kept |
| Two old disks from before a restore by 0.4.0, beside one node of the upgraded cluster | The gateway said `no_quorum`, and nothing was set aside |
| A rehearsal against the real receiver, after the live cluster had settled a lot | It got 409, and the live cluster went on settling |
| A backup of 0.4.0 restored beside live ledgers of 0.4.0, and that folder started again after their upgrade | The others went on, and all 573 receipts were kept |
| The same backup restored twice in a row, with no pin | Each cluster took the receiver over and settled a lot |
| Another node's `state/`, another's `log/`, no `log/`, and no `state/`, under bids | Set aside, refused, set aside, and rebuilt from the log. All 709 receipts were kept |
| Two nodes of an earlier cluster calling three empty ones | They waited for `init`, and took nothing |

## What is left

- A process with no pin believes its seeds, even if the only ones that answer are of the wrong cluster. Version 0.6.0 [narrowed that](bugs/wrong-cluster-believed.md).
  Such a process has exactly the inputs that it would have if that cluster were the right one.
- A rehearsal with the real secrets takes an unpinned receiver from a cluster that is down, since a real restore makes the same calls. It also does if the books last served an earlier cluster, and the live one has settled nothing.
- Until an upgrade is complete there is no id, so a restore by 0.4.0 can do what it always could. A gateway of 0.5.0 then also believes old disks from before such a restore, which one of 0.4.0 did not.
- Copies of one cluster's folders have one id, so former members on old disks (`testing/known-issues/old_disks_form_a_second_group.py`) can still form a group.

The check is in the handshake, and adds a read of one field to each message. Its cost in a storm was not measured.

**Tests.** `RestoreTest`, `FoundingTest`, `EarlierClusterTest`, `GainingAnIdTest` and `OldStateTest` in the simulator, and `InitIT`, `ServedClusterTest` and `DataFolderTest`.
With the comparison of ids and the hold taken out, eight of the tests in `RestoreTest` and three in `EarlierClusterTest` failed.

## The receiver's fence after a recovery

A shard that was recovered from the bundled receiver's books sends it a signed `PUT /v1/settlements`, with the number of bookings that were read, their digest and the recovery's random id.
If earlier owners have booked no more, the receiver raises the shard's token, or after a restore every shard's. That is why its books need no second export.
Otherwise it answers 422, or 412 if another recovery has reached that epoch, and changes nothing.

## The rules in 0.7.0

Links open only within one cluster. The one exception lets a command ask a ledger that is in no cluster what it is waiting for.

| A ledger's folder | The node |
|---|---|
| Has an id | Never takes another. It is held if the node has since run in another cluster, unless the id is pinned |
| Is empty | Joins the cluster that its seeds agree on, and syncs the id before it takes any part |
| Is empty, and belongs to the first founder by name | Draws an id, once its fellow founders and its seeds have said that they have none |
| Was just restored from a backup | Has a new id, and is held until it has found no seed with another. Unless that id is pinned, it waits while as many seeds are silent as a shard has replicas |

The ledgers of an upgraded cluster still admit nodes with no id, since those may be its own old disks. They ignore any that names another founding time or another restore, as gateways and commands do until there is an id.
