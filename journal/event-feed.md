# The event feed and webhooks

**Problem.** Only settlements left Gavel. A house that wanted to write to an outbid bidder had to poll each lot's history, which a separate review timed at 8 s for 2,000 lots.

**The floor.** A feed need add nothing to a bid. The first design added an index of runs, at two rows for each sale in each entry. It was dropped before it was built, because events
were being moved into one appended log for each house and shard. A position in that log is a cursor, and counts only the house's own events, so it needs no sealing.

## Readers

| Option | Verdict |
|---|---|
| The owner holds a request until there is news | The least lag, but ledgers would keep state for readers, and calls have a 3 s deadline. Not built |
| **The gateway asks each shard again until it has events** | Chosen. A reader that is gone costs nothing, and reads take their turns among the lists |

Each shard is asked by itself. Events in hand wait 200 ms for a shard that has not answered, so a dead shard slows the others' pages but does not stop them. An empty page needs every shard's word.

At first a reader that was up to date asked again at once, and each small page cost a round of the directory's quorum and of the shard's. It now waits 150 ms first, which bounds it to about seven pages a second.

These are from `GATEWAYS=1 bench/houses MODE hot-lot --watchers 200 --bids 6000`, run alternately over TLS. The cluster, the load and the reader shared three cores of a busy machine, and the nodes were unprepared.

| Beside the storm | Bid to screen p99, ms | Feed lag p50, ms | Feed lag p99, ms |
|---|---|---|---|
| Nothing | 66, 83, 76 | | |
| A webhook that hangs | 137, 84, 59 | | |
| A reader that asks again at once | 121, 93, 99 | 34, 34, 31 | 236, 177, 243 |
| Nothing, in a second series | 49, 63, 69, 98 | | |
| A reader with the wait | 100, 95, 62, 114 | 124, 128, 127, 167 | 277, 287, 255, 458 |

The lag is well under a second. The runs with nothing beside them differ twofold, so these figures show neither that a reader is free nor that the wait gains anything. If anything a reader costs some time on
cores that are full. The full storm on an idle machine has not been run with a reader or a hung webhook.

## Telling a reader of lost history

A cursor has the shard's epoch when it was given out. Epochs never fall along the log, so a binary search finds the last event that both histories share. The reader is told, and goes on from there or from its own position,
whichever is earlier. Comparing only the event at the cursor would say nothing to a reader that was behind, though committed events were lost, so any recovery is reported.

## Webhooks

The design review put webhooks outside the ledger, as ordinary readers. But gateways keep no state and elect nobody, while a shard's owner is already the only one of its kind and has a log for its position.
So the owner posts. It reads 256 events at a time on a timer, renders and signs them on another thread, and logs its position once a second. A receiver that hangs holds one page and at most eight calls in each shard.

One call has one event, and a sale's next waits for its last. That keeps the order, and bounds a sale's rate by the receiver's round trip: at 50 ms, 20,000 events take 17 minutes. Batches would lift that, but a batch has
no fixed id across owners. The feed is the way to read a whole storm.

An event that a receiver always refuses holds up its shard's later ones. At first `failure` said only "HTTP 400", and the way on was to delete the webhook, which lost the whole backlog and the secret.
Giving up after some tries would lose events whenever a receiver was wrongly deployed. So `failure` names the event, and staff list it in `skip`. That is part of the webhook's settings, so it needs no state and outlasts a failover.

## What was checked

`bench/houses kills hot-lot --watchers 50 --bids 3000` kills the owner in each of three storms. In one run, the reader's 6,174 events were exactly the histories. The webhook had the same ids in each sale's order, with 551 repeats.
The simulator checks the feed in every seed, and a webhook in half of them, as `EVERY_EVENT`. A planted bug that skips a failed event broke it at seed 1.

`testing/house-drills/run evening` was written apart from the feed. It kills three owners, restores from the archive, vouches and adds a ledger, while three clerks make new sales. In the run that reached its checks, three readers
each had every history once and in order: one that read throughout, one that slept through both recoveries, and one that began at the end. The first had also read one event that was then lost, and was told. The webhook had every event, and no maximum or other house's sale.

The `upgrade` drill replaces the nodes of 0.4.0 one at a time. A sale's feed answered 400 while its owner was of 0.4.0, which a reader would take as final, and the house's feed said `no_quorum`. Both now say 503 `upgrading`.
The lists of sales were right or 503 at each step. Afterwards the old sales were in the right lists, and took bars and erasures.

**Tests.** `FeedApiTest`, `EventFeedTest`, `CourierTest` and `HouseIT`.
