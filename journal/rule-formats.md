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

## Format 4

About 80 places asked `hasFirstRules()` or `hasThirdRules()`, which said nothing of what differed. They now ask `Rules` for one of 38 named features.
Three of those were switched on by commands in format 3, and are always on in format 4. That broke one test, which had resent a kept adjustment without the
command that a real resend always logs first.

**Gateways count too.** A gateway of 0.4.0 knows nothing of what format 4 asks of gateways, such as revoked tokens, so the format must shut it out. It must therefore not begin while one is in use.

| Option | Why not |
|---|---|
| An operator's command begins the format | A forgotten step would leave the fixes off in silence |
| Gateways register in the directory | They come and go freely, so each one that is retired would need a command |
| Begin when no old gateway is linked | Just after a ledger's restart none is linked yet. If all gateways were old, all would be shut out |
| The same, but only after 3 s without one, and with an upgraded gateway linked | Chosen. A mistake then shuts out some gateways, never all |

Only the last was built. An old gateway that is down for over 3 s after the rest are upgraded is shut out until it is upgraded too.

**How to refuse a program that cannot be changed.** The one refusal that 0.4.0 logs with a fitting reason is a greeting of another wire version. So a listener now greets second, and
answers an old gateway or tool with version 2. By the order of the frames, the dialler waits no longer than before.
At first old ledger nodes were to be refused the same way, which would have been one rule for all. But a node learns from pulses that it has been outlived, so two old nodes that a vouch had
named lost would have sold on undisturbed. They still link, and `FormatGate` guards the logs.

**Finding a command's format.** Until the step, the owner looks at every command. In a loop on a busy machine, so only roughly, with three rounds each:

| | A plain bid | A bid with a field from 500 |
|---|---|---|
| 0.4.0: parse it, and walk it by reflection | 1,950 to 2,240 ns | 2,010 to 2,530 ns |
| Skim its tags | 200 to 350 ns | 570 to 1,020 ns |

The first version still hid a bid's new fields by reflection on each replica, and the pages name an edition in every bid. The skimmer now cuts those fields out. Other commands keep them as
unknown fields, because their digests cover them. The same skimmer tells which directory changes and facts need format 4, in place of a list of kinds.
No storm has been timed in mid-upgrade.

**Levels.** Format 4 went on growing after builds had written folders in it. A close that now names its consignor would have replayed with other bytes than the receiver had booked.
So a take-over, and the step itself, log a level, and `Rules` has such features only from then on. A format 5 would have needed a second agreement of the whole cluster.

## Format 4 is frozen

Version 0.5.0 has format 4 at level 8, and neither may grow again. Levels kept the folders of earlier builds readable, but they do not let two builds run together: a replica ignores a level that it does not know,
and would diverge in silence. So a new command, a new field or another result needs format 5, with its own agreement and its own range of field numbers.

| How to hold later builds to that | Verdict |
|---|---|
| A checksum of the rules' source | It would fail at every renaming, and soon be updated without thought |
| [Lockstep](old-logs.md#two-builds-in-lockstep) with 0.5.0 in the gate | It notices the most, but takes minutes and needs the git history. It stays a check for each release |
| Only a stored data folder | One day's trade meets few of the rules, and none of a recovery's |
| **Logs recorded from the tests, with their answers, and a list of the fields** | Chosen |

`FrozenFormatTest` replays about 2,500 logs with 93,000 commands, which take under 1 MB. They came from the tests of the rules, the directory, the HTTP interface and the simulator, and hold every kind of command.
It compares each answer to the byte, and a checksum of the rows that each log leaves. Reads and the messages between nodes are not compared, since they may gain fields.

To see what it notices, each of the 61 named features of `Rules` was inverted in format 4, one at a time.

| The record | Inversions noticed |
|---|---|
| Up to 30 KB of each test's logs, and the shortest log for each field and refusal | 55 |
| With the HTTP interface's tests too | 56 |
| With one log of every test, even a long one | 58 |

The three that it misses are the search for a free paddle, the refusal of a respelt id, and the guess at a recovered close's terms.

`cli/src/test/stored/` also has data folders of 0.5.0, beside those of the earlier releases. The one whose log is unapplied has that day's backup and continuous archive too, and `UnappliedLogIT` restores both.

## Format 5

Raising `Release.FORMAT` was not enough. Several features asked for "the newest format" where they meant the one that they came with. With the number raised, a cluster in mid-upgrade would have stopped archiving, and so settling, and said nothing.
Each now names its own format. The fields of format 5 are numbered from 1500, and the directory has named rules as the shards do.

There are no levels. No build between 0.5.0 and 0.6.0 is a release, so format 5 could grow until 0.6.0 was final, and such builds' folders need not open in each other.

[An early gateway](bugs/early-gateway-half-does-commands.md) showed that the owner's guard against new fields cannot work when the owner is the older of the two.

### Format 5 is frozen too

`cli/src/test/stored/freeze` runs the tests in a copy whose state machines record their entries. It keeps each test's shortest logs, up to about 8 KB, and the shortest log with each field and refusal.
That gave 5,800 logs with 206,000 commands, in 1.5 MB. Folders, a backup and an archive of 0.6.0 lie beside those of 0.5.0.

At first only logs that reached format 5 were kept, and none over 100 KB. The record then lacked four kinds of the directory's commands, since most of its tests agree on no format, and a staged recall is long. So the directory's logs are exempt from both rules.
The features were not inverted one by one, as they were for format 4.

## Format 6

[It was compared with 0.6.0, and frozen,](upgrading-to-0.7.0.md) in the same way.
