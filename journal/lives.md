# Lives: peers remember what a witness cannot

**Problem.** The [witness](witness.md) shows that a disk has forgotten nothing that was synced on that machine. It cannot know that the same name has
since been proven on another, whose promises this disk lacks.

**Options.**

| Option | Why not |
|---|---|
| A life in each `Readmit` entry | A survey proves a replica with no entry, and a snapshot skips entries. Older nodes would drop the field from their snapshots |
| A random id, and a list of those replaced | A peer that never met the first life would take it for the newer |
| Refusing a second link under a name | The two processes need not overlap, or reach the same peers |

**Chosen.** A life is a number for the whole node, raised at each start that cannot trust its disk. It starts from the clock, but safety does not rest on
that: a node that hears of a higher life of its own goes above it, with every replica unproven. Raft's rules are unchanged, apart from a way to become unproven without a restart.

For a later life to count in a shard, either a quorum without it took its `Readmit`, or every member answered its survey. An earlier life needs one of
those nodes for any quorum, so it is enough that they know.

1. A pulse is the first message on a link, so a node knows a life before it hears anything else from it.
2. A node that learns of a life pulses its fellows at once, so a follower that cannot reach that node learns before it gets the `Readmit`.
3. A life is logged in order with entries, so it is synced before any later entry is acknowledged. A survey is not answered until it is.

A life is logged when it first sends a replica a message, and [not at its first pulse](bugs/twin-left-a-later-life.md).

**What it does not cover.** The second step rests on a link's order. With two links to one peer, a pulse can be lost with the link that closes while
the entry takes the other; the next pulse repairs that within 100 ms. Nodes before 0.4.0 keep no lives. A sole voter asks nobody.
