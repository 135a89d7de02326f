# Whose list a sale is in

**Problem.** Creating a sale takes two logs: the directory places its id and lists it for the asking house, and then its
shard creates it. If the shard refuses, as for a blank title, the id stays placed. Another house could then create it,
and the sale was missing from that house's list for good. `AccessApiTest` showed it in three requests.

| Option | Why not |
|---|---|
| The first placement owns the id | A mistyped request would take an id from every other house, with no sale to show for it |
| List the sale after the shard has created it | A gateway that dies in between loses it in the same way |
| **List it for every house that asks, before the shard hears of it** | Chosen |

The list was already filtered by each sale's shard, so a house that lost the id never sees the sale. A `PUT` now always
asks a ledger node where the sale lives, naming its house. The node answers from its own copy if that house is listed,
so changing a sale's terms still works while the directory has no quorum.

The further house is a new kind of change, because the old one had to go on doing nothing when a log is replayed. A claim
also ends a shard's having a sole house, which had let the first house see counts of the other's lots.

My first version failed its own directory test: a second shortcut, for questions passed between nodes, answered from the
copy before the claim reached the owner.
