# What belongs to a house

**Problem.** A separate review ran two houses on one cluster. A non-payer who was declined in one sale bid in the next. A cleared name was still in the next backup, and a retry of the
first request gave it back. Both houses settled through one URL, so one house's hung system delayed the other's settlements from 5 ms to over 30 s.
All three need state that spans sales, and sales live in many shards.

## Where it lives

Only the last option was built.

| Option | Why not |
|---|---|
| Ask the directory, or a shard for the house, at each bid | A bid would wait for a second quorum, and stop when that did |
| Gateways keep the list, as they do for revocations | A maximum acts with no gateway involved, and a refusal must be recorded under its key |
| The gateway writes the change to each sale | A gateway that dies leaves half the sales barred, and later sales are missed |
| Every shard copies every house's changes | It grows as shards times bidders |
| **The directory records it, and the owner of each shard that has the house's sales copies it into that shard's log** | One mechanism serves bars, erasures, receivers and webhooks. Replicas and the archive need nothing but the log |

The answer waits until every such shard has the copy. A new sale's answer waits likewise for its own shard. Either the change sees the sale's placement, or the sale's creator sees
the change, since both read the directory after writing to it. That costs each new sale one more read of the directory.

At first that wait had 10 s of its own. A separately run test with two cells then found eight requests that took over 3 s, because a node outside the directory copies it slowly after a fault.
The wait now shares the request's deadline, unless a shard is at work on an erasure. A retry without a key used to find its sale already made, and skipped the wait. So any save of a sale that has no lots then waited too. That only delayed the answer, and [the wait now comes before the sale is made](new-sales-await-their-house.md).

**Each change is its own fact,** filed under its author and key. With one fact for each bidder, a gateway's late copy of "approve" could have undone a later bar. The same facts are the history.

**Revisions follow the time.** The first plan used the directory's own revisions as a shard's watermark. A vouch renumbers those, so every shard would have replayed the house's
whole history, and passed through an old approval on the way. They also count other houses' activity. A count for each house would repeat after a restore, and a shard would ignore the new change.

## Which receiver takes a lot

Choosing at each attempt would book a charge twice if the first receiver's answer was lost. So each shard logs the time from which closes are the house's own, and an adjustment follows its lot.
A flag in each settlement was the other choice, but a close that is recovered from bookings has only its time. A later URL is taken as the same system at a new address, or a mistyped one would strand its charges.

Each receiver has its own window over the one table of pending settlements, and passes over the others' rows. That needed one predicate and no index. Its cost grows with the number of houses that have their own receiver in a shard.
Names used to be looked up on the posting thread, where one house's slow DNS would have held up all, so look-ups now have their own threads.

`bench/houses accounts` times a withdrawal until its settlement arrives, 100 times, in a shard where another house then has 1,600 settlements stuck at a socket that never answers.
These are three runs on eight cores of a 32-core machine, with the archive on:

| | p50 | p99 | Slowest |
|---|---|---|---|
| Alone | 5.3, 5.0, 6.8 ms | 51, 53, 48 ms | 55, 53, 53 ms |
| Beside the hung receiver | 2.9, 1.1, 5.4 ms | 50, 52, 53 ms | 50, 53, 64 ms |

A recovery that goes back to before the switch learns of it from the books: see [hand-overs](hand-overs.md).

## Erasure

Stored answers are filed by key, and not by whom they name. An index would miss those of 0.4.0, so the owner reads them, 1,000 rows to an entry, in the sales that know the bidder.
The review proposed to refuse an erasure while the bidder leads or owes. Settlements carry only ids, so no promise needs that, and a check across shards would race with the next bid.

## A rehearsal must not call the houses

A restored copy had the houses' URLs and secrets, and used them unless it was given `--house-networks none`. It would have charged real buyers for a test, and its higher tokens would have shut the real cluster out of their books.

| Option | Verdict |
|---|---|
| Let the receiver choose by `Gavel-Cluster`, as the cluster's own does | Every house would have to, and the bundled receiver would take the copy, since the real cluster announces itself to no house |
| No restored cluster calls until it is told to | Every real restore gains a step, and forgetting it stops a house's settlements |
| Bind each URL to the secret under which it was given | Replacing the secret would stop a live cluster's calls |
| **The directory records the caller's id and a fingerprint of its `cluster` secret** | Chosen. A rehearsal already needed a new secret. The recorded cluster follows its own changes of secret, and a restored one takes over only with that secret or `--call-houses ID` |

A copy that has the real secret still calls. It has exactly the inputs of a real restore, so nothing in it can tell the two apart.

## What went wrong

- **A restore dropped the houses' facts from the directory.** It rebuilds each kind of fact by name. The test of a restore passed, because the shards still had their copies. It now reads a bar back from the directory.
- **Replicas differed over a house whose id is empty.** The scan that reloads the houses began after that key, so a replica with a cold cache ignored a later command. `GarbageTest` found it.
- **A recovery could send one lot to both receivers.** If it lost a shard's copy of the switch, every close since the house's request was taken as the house's own, even one that had survived and gone to the cluster's receiver.
  A backup whose stamp was older than the request erred the other way. The shard now keeps the time of the last close that it decided itself, which needs no test of whether there was a recovery. Reading the code found it, and `ReceiverSwitchTest` has both cases.
- **An import that was being checked brought an erased name back,** if that bidder's row had yet to be reached. The import now notes whom to leave nameless. A file that the sale has not begun to check counts as sent after the erasure.

## On real processes

These are drills of `testing/house-drills/run`, which was written apart from the features.

| Drill | Result |
|---|---|
| `bars`: 40 bars, each racing two new sales, and four of them a ledger's death | Every later bid was `not_approved` |
| `privacy`: a name given by each kind of write, and erased 1,600 rows into an import of 60,001 | It was in no retry, read, export, feed, webhook or backup |
| `rehearsal`: a backup restored under another secret | No call reached the house until `--call-houses` was given. Calls went on after a restart without it |

## Limits

- Every ledger's copy of the directory has every house's changes, and none is ever dropped. Bidders are changed one request at a time.
- A node finds a house's shards by reading that house's sales once, on its own thread. That was not timed for a house with 100,000 sales.
- After a recovery from bookings, one house's missing export holds every house's sales in the recovered shards.

**Tests.** `HouseApiTest`, `HouseNetworksTest`, `HouseSinksTest`, `RehearsalGuardTest`, `HouseIT`, and the simulator's `HOUSE_BAR` and `ONE_SETTLEMENT`.
