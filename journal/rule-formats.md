# New rules for an old log

Fixing a rule changes what an entry does. An entry that 0.2.0 committed and answered, but had not yet written to its
database, must give the same answer when a later version applies it. In a rolling upgrade, two versions also apply the
same new entries side by side.

| Option | Why not |
|---|---|
| Just change the rule | A declined bidder's maximum beat a rival under the old rule, and the rival has that receipt. Replay would make the rival lead |
| Mark each entry with its owner's version | An old follower ignores the unknown field, and diverges in silence |
| Make old nodes stop at a new entry | The first upgraded owner would stop both of its followers |
| Upgrade the shard with one entry, once every member's pulse says that it knows the format | Chosen |

Only the last was built. The format number was already checked when a shard is opened, so an old node that is later sent a
snapshot stops rather than misreads it.

The price is a branch in each changed rule, and that a shard with a member down stays on the old rules until that member
returns or is replaced. Under the first rules, two runs of about 190,000 and 240,000 random commands gave the same answers
and stored bytes as 0.2.0. A rule that was changed with no such branch, as a trial, failed both [old logs](old-logs.md).

## Format 3

The table's last line assumed that members never change and that only rules are new. Both were wrong:
[a later member](bugs/upgrade-moves-to-old-node.md) replayed the log on an old release, and
[new fields](bugs/upgrade-old-node-returns.md) reached old replicas before the step. Raising the number alone would also have made a
logged step to format 2 do nothing, and switched the wait for gateways off in every format-2 shard.

The rule now is that nothing reaches a node that cannot read it, and the old nodes need no change for it.

| Question | Choice | Why not the other |
|---|---|---|
| Who must know the format? | Every node that is not lost, as the directory's owner hears in reports | With only the shard's members, a replica could not be rebuilt on an old node, which may be the only spare |
| How do owners learn it? | In the answer to their reports. The directory [logs it too](bugs/old-node-and-the-directory.md), in an entry that is kept from old replicas | Pulses to every node would need all-to-all links for each new shard |
| What of a node that returns old? | It is sent nothing of a newer shard | Removing it costs a snapshot, and stopping it costs its other shards |
| How is a new field recognised? | By its number: 50 and up for format 2, which happened to hold, and 300 and up for format 3 | A list of fields would be forgotten at the next change |

A 0.4.0 owner steps from 1 straight to 3. A step to 2 that 0.3.0 logged still applies.

## Format 3 while it grew

Builds from `815d35b` on all say that they read format 3, but it gained commands until 0.4.0 was final. Their data opens whole in later builds. They cannot run side by side:
a separately run test upgraded one ledger at a time from `815d35b`, which ignored the directory's new `agree` entry, and its copy of the directory then skipped a drain.
Stop all ledgers to move between such builds. An upgrade from 0.3.0 is not affected.
