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
