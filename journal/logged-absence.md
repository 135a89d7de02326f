# A logged absence

**In the product from format 6.** The model is `testing/model/absence.pml`, and the search for progress is in [experiments/logged-absence](../experiments/logged-absence). Below, *today* means 0.6.0.

**Problem.** With C dead, a reboot of A stops every sale until an operator vouches. So does a long pause of both A and B. [The argument for that wait](waiting-for-a-minority.md) assumes that C may have helped A to commit.
When the faults come one after another, A and B can rule that out beforehand.

The aim was that bids resume unaided, even if A's disk comes back old, with two conditions: safety does not move, and nothing that recovers unaided today begins to wait.
The *hard case* is that C is logged as absent, B dies, and C returns. Today A and C go on.

**Verdict.** For a clean shutdown, both conditions can be kept with no archive, by [a leave that serves once](#the-leavers-window). For a crash they cannot both be kept in full. With the archive as a witness, the price is the two corners below, and no rule can avoid them.

## What no rule can do

C has been silent for as long as you like. Then:

1. A crashes, and returns a minute later with its disk.
2. B is cut off for that minute, and C comes back to A. They commit a bid. C is cut off again, and A reboots on a copy of its disk from the start of the minute.

A and B hold the same bytes in both, and hear the same. The aim needs them to go on in run 1, so they go on in run 2, and lose the bid. So A and C must not commit in run 2. But they cannot tell it from the hard case.
Only a third party that hears from A or C before the bid, and remembers, can part the runs. Hence:

- **With no archive,** either the crash or the hard case waits. The crash already does, so it stays so.
- **If the store is cut off along with B,** it sees the same in both runs too. So the hard case waits whenever the survivor has not reached the store since it lost B. It goes on by itself when the store or B returns. *This is a new wait.*
- **A store that loses that word is no third party.** Run 2 then loses the bid, where today it waits. It takes both cuts, A's old disk and the store's loss together. *The store is trusted as one more disk.*

A clean shutdown escapes the argument, because A can tell B that it is going, and A would be unproven afterwards anyway.

### The proof, for any third parties

Let W be everyone but A whose word the restarted A needs in run 1. C is not in W, since it is dead. Suppose that in the hard case A and C can commit while every member of W is either cut off from both or later loses what it heard.
Play that, cut C off, put A's disk back, and mend the rest. A and all of W now hold what they could hold in run 1, so they go on, and the commit is lost. So a rule that goes on after a crash must both

1. make the hard case wait while all of W is out of reach, and
2. trust some member of W that was reached to remember.

These are the two corners. Neither can be traded for the other, and a larger W only makes them rarer. `NO_STORE` and `STORE_FORGETS` are the two runs in the model.

| A second look for a way round | Verdict |
|---|---|
| Release after 1 s of the fellow's silence, and not 5 s | Built. The store must now fail within 1 s of B. The price is that two crashes 1 to 5 s apart wait, as they do today, and that a blip of 1 s costs a write and a new absence |
| Gateways as W, since every receipt passes one, and their memory cannot go back unseen | It trusts no disk and needs no archive. But the survey must ask every gateway that A could have told, so it fails whenever one dies with A's machine. And A and C still wait if they reach only gateways that B never heard of. Not built |
| A counter in the store, so that B sees it go back | It shows nothing if B was dead or paused meanwhile, which is the hard case itself. Not built |
| Other ledgers as W | A cluster of three has none |

**To have neither corner,** `AbsenceLogger.wanted` need only name no store. Leaves would then cover clean reboots and rescheduled pods, with an archive too. A crash beside a dead node, a pause of both survivors, and a crash before a lost zone is rebuilt would again wait for a vouch.

## Options

| Option | Verdict |
|---|---|
| Log the absence, as Kafka shrinks its in-sync set | Safe, but the hard case waits for an operator: C is cut off, B is cut off, C returns |
| Keep the quorums, and let the absence only bound what C can have helped to commit | If A may count C again on its own, this is run 2 (`NO_STORE` in the model). If it may not, it is the row above. Keeping the quorums is still right: the rule then only withholds steps, and adds just one |
| Record clean stops in the archive | It covers no crash and no pause, and needs an archive. Each start must consume the record, so a restart with its witness would need the store. Telling B does the same with no store. It alone would cover a planned stop of all three, from which one never returns |
| Leave at every clean stop | A new wait, since a restart keeps the witness: C is cut off as A stops, A returns as B is cut off, C returns |
| A lease: A may count C after T, and B believes A only if it is back within T | Commits would rest on clocks, the hard case would wait T, and a reboot longer than T would wait as now |
| The archive as a voter | A receipt would wait for the store |
| The archive as a witness, written when C returns | A new wait whenever the store is down at that moment, however long ago B died |
| **The archive as a witness, written as soon as B falls silent** | Chosen where there is an archive |
| **Leave when the machine shuts down** | Chosen where there is none. It is the same mechanism |

## The rule

A membership may carry an *absence*: a random id, the absent members, and whether it is confirmed. The others are *present*. Like the members, it is in force as soon as it ends a replica's log. Quorums do not change.

**A present replica is *bound*:** it gives the absent no vote or acknowledgement, and counts none from them. Entries still flow both ways. It may vote for an absent candidate whose newer log has another absence, or none.
A leader with an absence in its log commits only what it has synced itself.

**Each step is one entry,** and waits until the last, and one of the leader's own term, have committed.

| Step | Also needs |
|---|---|
| Name the absent, under a new id | No confirmed absence. The present are a quorum, and include the leader |
| Confirm | Every present member, learners too, has synced the last step while proven |
| Withdraw the confirmation. Any change of members does this too | |
| End the absence | It is not confirmed |

So C's ordinary return takes two commits and no store.

**A replica is *released*** once it has written so to the store, and has then found no claim there by a later generation of its own node. It follows plain Raft until a new absence is named.

**A survey can do without the absent** if all of these hold:

1. The newest log ends in a confirmed absence, in which the surveyor is present, and every present member has answered both rounds.
2. One of them is proven, or a quorum of the voters hold that absence. So one unproven disk is never believed alone.
3. After the rounds, the surveyor writes its claim, and then finds no release by itself or by anyone who answered as unproven.

A proven fellow's release is no obstacle, since its disk has all that it did. So A can release when B falls silent, and still prove B if B was only rebooting.
The store needs no compare-and-swap. Each side writes and then lists, as with [the seal](archive.md#the-seal-and-the-claim).

**A leave** is an absence that binds only the node that is shutting down, and needs no store. It [serves once](#the-leavers-window).

**Why it is safe.** A survey asks everyone because a forgotten promise was made to someone. A replica that was never released has promised the absent nothing since it synced the absence, and the confirmation shows that it did sync it.
What it promised earlier is of no later term than the confirmation, whose log holds whatever that committed. It is unbound only by an end, and so after a withdrawal has committed. Some current disk that the survey asks has that withdrawal, or else an unproven one had been released.
A disk from before the absence changes nothing, since the evidence is on the other disks and in the store.

## Safety

| Replicas | Terms | Entries | Faults | Covers | States |
|---|---|---|---|---|---|
| 3 | 2 | 5 | 1 | Naming, confirming, withdrawing and ending | 32,589,092 |
| 3 | 2 | 4 | 1 | Either follower absent, one after the other | 23,198,228 |
| 3 | 2 | 3 | 1 | From the first election | 2,022,804 |
| 3 | 2 | 3 | 2 | From a confirmed absence | 26,531,855 |
| 3 | 3 | 3 | 1 | The same | 6,581,764 |
| 3 | 2 | 2 | Any number | The same | 11,591,927 |
| 3 | 2 | 3, 4 | 1 | An earlier generation returns | 1,549,069; 5,868,777 |
| 3 | 2 | 3 | 3 | One disk old and one empty, with C silent | 225,201 |
| 4 | 2 | 3 | 1 | Promotion and removal, in two casts | 859,562; 3,833,150 |
| 5 | 1 | 2 | 2 | Two absent; one absent | 1,526,591; 311,714 |
| 5 | 2 | 2 | 1 | Two absent, and one of them may lead | 838,832 |
| 5 | 2 | 2 | 2 | The same | 31,074,010 |
| 5 | 2 | 4 | 1 | Naming and confirming | 10,041,382 |
| 5 | 1 | 3 | 2 | Withdrawing and ending | 28,933,158 |

Each search is exhaustive within its bounds, which `testing/model/long-searches` lists in full. They assert one leader in a term, and every commit in every later leader's log. Most also assert that no quorum of proven replicas lacks a commit.
A fault is a crash, a reboot, an old disk or an empty one. Most start under a settled leader, and those of five replicas limit who may fail, stand and release. Two more searches show that the aim and the hard case can be reached.

The model leaves out what [the product's does](../docs/consensus.md#the-model), joint quorums, and vouches. An earlier generation returns only after the later one has stopped, and never runs beside it.

Each guard was broken in turn, and each gave a counterexample:

| Switch | Without the guard |
|---|---|
| `COUNT_ACK` | A commits with C, goes back, and is proven by B |
| `COUNT_VOTE`, `GIVE_VOTE` | A or C is elected by the two of them. A forgets that term, and A and B commit in an earlier one or elect again in it |
| `GIVE_ACK` | B is released and elects C. A and C commit, and A goes back |
| `UNSYNCED_LEADER` | B is released, and commits on the disks of A and C. B crashes before its own sync, and A goes back |
| `UNCONFIRMED` | Only B has the absence. A, which never saw it, votes for C and is emptied |
| `CONFIRM_BY_QUORUM` | The same of five, where a fourth present member never saw it |
| `END_AT_ONCE`, `END_UNCOMMITTED` | A logs the end, counts C, and goes back. B still shows the confirmed absence |
| `RENAME_AT_ONCE` | The same, with a release that names an id which B never saw |
| `CHANGE_CONFIRMED` | B's removal is logged, still confirmed. A newcomer that voted for B goes back, and skips it |
| `NO_STORE`, `STORE_FORGETS` | Run 2 |
| `OWN_RELEASE` | Of five, released A commits with B and an absent one. A and B both go back, and B has no release of its own |
| `READ_EARLY` | The same, where A releases after B has read the store |
| `SKIP_PRESENT` | Of five, the commit is only on the member that was not asked |
| `ABSENT_SURVEYS` | One absent member has acknowledged another's entry, and skips it |
| `NO_CLAIM` | A is started elsewhere, and goes on with B. Its first machine returns, releases, and goes on with C, which never heard of the later generation |
| `ONE_WORD` | A is empty and B is old. That is beyond the promise, but today it waits |

The model also found [a hole in today's survey](bugs/survey-skips-an-uncommitted-removal.md). The searches with changes of members have that mended. They were run again with the product's own mend, in 1,399,317 and 7,045,591 states. With every member free to stand and release, they were stopped unfinished after 22 million states, as was one of three entries and any number of faults after 51 million.

## Progress

`progress.py` plays every sequence of cuts, pauses, stops, crashes, shutdowns, old disks, returns and outages of the store, under today's rule and a candidate side by side. It is an abstraction of its own, in which each step has 10 s to settle.
So it does not see a fault that falls between two entries.

| Candidate | Replicas | Single events: steps, states, newly serve, **newly wait** | Two at once too |
|---|---|---|---|
| Never released | 3 | Any, 5,149, 76, **40** | Any, 6,361, 76, **48** |
| Released when C returns | 3 | 9, 45,184, 693, **82** | 5, 25,326, 483, **64** |
| Released early (chosen) | 3 | 9, 54,562, 720, **49** | 5, 31,351, 491, **107** |
| | 5 | 6, 22,212, 674, **0**, in too few steps to meet the new wait | |
| Leave at every stop | 3 | Any, 17,348, 134, **0** | Any, 34,781, 173, **50** |
| Leave at a shutdown (chosen) | 3 | Any, 12,754, 108, **0** | Any, 16,105, 120, **0** |
| | 5 | 6, 16,982, 549, **0** | |

The counts are of pairs of states, so they say whether a case exists, and not how likely it is. Every new wait with an archive ends when the store returns.
Among single events, the shortest takes four with the late release and six with the early one, in which the survivor is itself cut off when it loses its fellow.

| Sequence (S is the store) | Today | With an archive | With none |
|---|---|---|---|
| C crashes; A shuts down; A returns | waits | goes on | goes on |
| C crashes; A shuts down, disk old; A returns | waits | goes on | goes on |
| C crashes; A crashes; A returns | waits | goes on | waits |
| C crashes; A crashes, disk old; A returns | waits | goes on | waits |
| C crashes; A crashes; A returns; B crashes, disk old; B returns | waits | goes on | waits |
| C crashes; A pauses and B pauses; A returns and B returns | waits | goes on | waits |
| C crashes; A crashes and B crashes; A returns; B returns | waits | goes on | waits |
| C crashes; A crashes and B crashes, disk old; A returns; B returns | waits | waits | waits |
| C crashes; A crashes; B crashes; A returns; B returns | waits | waits | waits |
| C crashes and A crashes; A returns | waits | waits | waits |
| A crashes; C crashes; A returns | waits | waits | waits |
| C is cut off; B crashes; C returns | goes on | goes on | goes on |
| C pauses; B crashes; C returns | goes on | goes on | goes on |
| C crashes; B crashes; C returns | waits | waits | waits |
| C is cut off; B crashes; S fails; C returns | goes on | goes on |  |
| C is cut off; S fails; B crashes; C returns | goes on | goes on |  |
| C is cut off; B crashes and S fails; C returns | goes on | waits |  |
| C crashes; S fails; A crashes; A returns | waits | waits |  |
| C crashes; S fails; S returns; A crashes; A returns | waits | goes on |  |
| Of five: E crashes; D crashes; A crashes, disk old; A returns | waits | goes on | waits |
| Of five: E crashes; A crashes and B crashes; A returns and B returns | waits | goes on | waits |
| Of five: E is cut off; D is cut off; A crashes and B crashes; D returns and E returns | goes on | goes on | goes on |

Here an old disk is from before the absence. One from after it does as well as a current one.

### Why those rows wait

| Row | Reason |
|---|---|
| A power cut from which one never returns, or any two faults too close together for an absence to be confirmed | [The first argument](waiting-for-a-minority.md) stands. A and C commit without a word to the store, so it too is the same in both runs. Binding A and B for good would make the loss of either need the store, and help only if C is the one that is lost |
| A is down, and then C dies | The same. B had no quorum with which to log anything |
| A crash, with no archive. B and the store lost together | [Above](#what-no-rule-can-do) |
| Both pause, or both shut down, with no archive | [A vouch may have gone on from C](what-waiting-cannot-fix.md#where-gavel-stops), and nothing could tell them |
| A reboots while the store is down | Run 2, with the release out of reach |
| A crashes, and B over 1 s later | B has released. It may have committed with C while the store was down, and gone back. This is what the early release costs |
| Both are unproven, and only one holds the absence | The other may be old too. That would be two lost disks, so this wait is a choice |
| C returns from a reboot after B has died | It waits today too. Not shown to be impossible: C might rely on B's having no release, if a release discarded what C had sent before. Not tried |

### The leaver's window

At first a leaver stayed bound until its leave was withdrawn and ended, which took 1 s, an election and two commits after it was proven. It was bound for 30 s if its machine did not shut down after all. If B died then and C returned, the shard waited where today it goes on.

**A leave now serves once, so the leaver is released in the step that proves it.** Its last round names the leave, and each fellow syncs a note before it answers: *leaves up to this position are used, this one by that incarnation*. It honours the leave for no other incarnation.
A `Readmit` entry makes the same note in whoever logs it, and any quorum without the leaver has a present member. A short survey needs every present member, so one note is enough.

- **The note is a position, and not an id,** so that a late question about an older leave cannot overwrite it.
- **A fellow that is proven again may have lost its note,** so it takes every leave in its log to be used.
- **A leave is confirmed only once,** and otherwise ends. A member that joined later would have no note.
- **`gavel leave` only says what the next stop means.** The node names the absent as it stops, so one that runs on is never bound. The command can no longer say whether that will work, and the node logs a warning instead.

My first version had a `Readmit` use up every leave before it. A leader that has lost its quorum logs one too, and so refused the very survey that was to restore it. The model called that safe, and only the tests of progress failed.

| `leave.pml`: replicas, terms, entries, faults | Covers | States |
|---|---|---|
| 3, 2, 2, 3 | Any disk may go back | 3,204,243 |
| 3, 3, 4, 2 | The leaver is readmitted | 2,730,759 |
| 3, 2, 4, 2 | Naming, confirming, withdrawing and ending | 3,070,733 |
| 3, 2, 2, any number | The same from a confirmed leave | 34,674,811 |
| 5, 2, 2, 2 | Two absent, and one of them may lead | 2,419,271 |

`LEAVE_REUSED`, `NOTE_FORGOTTEN` and `READMIT_UNNOTED` each lose a commit, and `GOAL_LEFT` shows that the leaver commits with C before B has heard any more. Changes of members were not searched with a leave.

**What is left.** A leaver that restarts again between its last round and its proof waits for C, as it does today. And a node that stops after `gavel leave`, and starts with its witness, as after a failed liveness probe, is bound until its fellow has heard it for 1 s.
If B failed while it was down, it waits beside a returned C, where today it goes on. No rule avoids that, since B cannot tell this start from a reboot: it is run 2.

## Wrong guesses

- The first plan had the surveyor read only its own release. That holds for three replicas, and fails for five.
- It also had no claim, since no race on the store seemed to matter. [The argument about generations](lives.md) needs every member to have answered, and the claim takes C's place in it.
- An absent leader counted followers that withheld their support as live, and so never resigned. Only the store could end that. The random runs of the Java core found it.
- Those runs at first required every absence to end with no release, once all machines were up. Seeds 1101 and 1231 refuted that: a voter whose disk went back to a tombstone is as good as down. Only in that case do they now allow a release.
- A bound replica that had missed the end of an absence refused its vote to the returned node, and needed the store for nothing. `progress.py` found it.

## In the product

The core is `Raft.setAbsence`, `releasable`, `release`, `releaseQuery` and `answer`. Eight of its guards were broken in turn, and its `LoggedAbsenceTest` failed for each.
Its random runs add joint quorums, snapshots, reads and leaves, but no vouches or generations. In 8,000 runs each, three replicas made 1,388 short surveys and five made 524, and nothing was lost.

| Class | Its job |
|---|---|
| `Silences` | Counts silence in this node's running time, so that its own pause releases nothing |
| `AbsenceLogger` | Tells each owned shard whom to name: voters that have been silent for 5 s, or 1 s beside a leaver, and with them any learner that is still copying. It names the store if every present node reaches it, and otherwise a leaver or nobody |
| `Releases` | Releases when a present member has been silent for 1 s, or an absent one has been back for 700 ms with no present leader. It writes the release again every 5 s, answers surveys, and probes the store while a voter is silent |
| `AbsenceRecords` | Writes `CLUSTER/absences/ID/release-NODE` or `claim-NODE-GENERATION`, and then lists. It refuses a store that is sealed or not the one named, and a claim below a vouch's fence or `unbound-SHARD-TOKEN` |
| `Leave`, `gavel leave` | If the node stops within 30 s of the command, says that the machine is shutting down, and waits up to 3 s for the confirmations |

**Format 6.** A 0.6.0 node would acknowledge an absence and not be bound by it. So nothing is named until the shard has applied its step to format 6, and `FormatGate` then keeps the log from any older node.

**Quiet shards** pay two entries when a node dies and two when it returns. **A move** withdraws the confirmation at each step, so a reboot within those few commits waits as before.

**A vouch** writes `unbound` before its first waiver. It releases a proven survivor with no write if it does without the archive, or if that survivor is a leaver. Neither is in the model.

### Where the plan changed

- The plan had the unit's `ExecStop` ask whether the system is stopping. A second unit that is ordered after the ledger's stops only with the machine, and so needs to ask nothing.
- A node that copies its first snapshot sends no peer heartbeats, so every large move would have logged an absence. Only a voter's silence starts one.
- A new owner has not heard the absent member for only as long as it has run, and would have ended the absence and named it again 5 s later. A name now stays until its node is heard.
- Just after a quick reboot, a leader may still take the leaver to be proven, and would log a withdrawal that cannot commit. The leaver must first be heard for 1 s.
- A node that wakes from a pause before its fellow does not count silence until it has been judged. Otherwise it would release, and both would wait.
- A release whose reply is lost is in the store, but the leader would never name a new absence. So a release that was once tried is finished.

### The simulator

`LoggedAbsenceTest` plays the rows of the table above that matter most, a twin, a vouch beside an absence and a cluster in mid-upgrade. The fault `LONG_ABSENCE` draws reboots, leaves and run 2 at random.
Five planted bugs each fail a scripted test: a release, a claim or a vouch overlooked, an end with no withdrawal, and no check of the format.
The twin's test first passed with its bug planted, because C saw that the machine's clock had gone back. That clock now runs on.

### On real processes

`testing/recovery-drills/unattended.py`, one run of each, two at a time on three shared cores with no start-up cache. Each sale takes five bids a second. The time runs from the start or waking of the second node until the last sale has a receipt, and every receipt was checked afterwards.

| Event | Current disk | Old disk |
|---|---|---|
| One is dead; 10 s later another's machine crashes | 1.7 s | 6.1 s, beside a build |
| The same with a shutdown, and no archive | 3.1 s | 4.3 s, beside a build |
| One is dead; both others pause for 11 s | 3.9 s | |
| Six nodes lose a zone; 10 s later another crashes | 2.0 s, and rebuilt 85 s after the loss | 2.5 s, and 87 s |
| Rolling reboots, a drain, and an upgrade from 0.6.0 | No failed bid, and no moved end | |
| A power cut; one never returns | Waits. The status's command paused no sale | |

The planned work was not tried under the storm, nor with new certificates. Neither systemd nor Kubernetes ran the hook: the drill gives the same command.

## A vouch that pauses nothing

After a power cut from which C never returns, the wait is right, and the vouch paused every sale although nothing was lost.

| Option | Verdict |
|---|---|
| Pause nothing if the lost are a minority | A survivor may be an old copy, and nobody would look |
| The operator's word that no disk is old | It shows nothing, and would be given by habit |
| Each survivor has all that the archive has | If the store was down for an hour, so does any copy from that hour |
| **That, and its last command is within 12 s of the archive's** | Chosen. 12 s is how far an idle shard's archive may lag. A proven survivor needs neither |

[That choice was later undone](bugs/vouch-lost-a-receipt-and-paused-nothing.md). It is evidence and no proof. It misses a copy from the archive's last 12 s, and that loses a receipt only if the other survivor lacks it too. A survivor that stopped before the others lacks the archive's end, and so pauses the shard.
Such a vouch still begins an epoch, so that no token, version or forgotten vote is repeated. Its token only lacks the bit that holds the sales, like that of any other shard that joins the epoch. So no command applies differently.

## A lost zone

When over a fifth of the nodes vanished, nothing was rebuilt until an operator drained them. Now one replica is rebuilt at a time for every 20 nodes that are left, the directory first and then shards with open lots.
It begins after the usual minute. A longer wait would be one more setting, and a zone that returns has cost only the few copies made meanwhile, which are then spread over the zones again. Only two zones are left, so one of them holds a majority of each rebuilt shard; before the rebuild, the loss of either stopped it.
