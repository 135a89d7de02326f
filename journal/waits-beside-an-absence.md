# Which waits beside an absence could go

**Problem.** In these cases two of three ledgers run, and a shard still waits. C is [logged as absent](logged-absence.md). I put each proposed way out into the model.
In each case the replicas name the one node that they await, so the status gives the vouch that ends the wait. `LoggedAbsenceTest` pins them.

| The wait | The way out | Result |
|---|---|---|
| B and the store fail together, and C returns | A counts C with no release | `NO_STORE` loses a commit. [No third party avoids it](logged-absence.md#the-proof-for-any-third-parties) |
| A stops after `gavel leave` and starts with no reboot. B has failed, and C returns | The start frees A | `RESTART_RELEASES` loses a commit in 13,732 states: A commits with C and goes back, and B honours the leave |
| A crashes, and B over 1 s later | B's release is no obstacle once both have rebooted | `BOTH_REBOOTED` loses a commit in 326,893 states, with only one old disk |
| B dies, and C returns from a reboot | C does without B, if B has no release | `RETURNER` loses in 28,000 states: B may be released later, and count what C has forgotten |

**The third is a choice between two waits.** B could write to the store only when it hears C. Then two crashes would go on, but A and a returned C would wait whenever the store is down, however long ago B died.
No rule has both: if B may commit with C while the store is down, the store is the same whether it did or not. I left the choice as it was.

**The fourth can be had.** I added one guard: a replica that stops being bound forgets every vote and acknowledgement from the absent.
That was safe for three replicas and one fault, in 69,982, 1,511,264 and 6,319,237 states, with two, three and four entries. Five replicas, renewals and twins were not searched.
It is not built. The model counts a message as it is sent, so the product would also have to refuse those in flight, by a new incarnation at each release and each end of an absence. Every replica would need that first, and a mistake loses receipts where today a shard only waits.

## Other leads

- **A power cut just after a removal.** An idle shard wrote the commit only with its next entry. A replica now syncs it at once, so the window is one sync. `UncommittedRemovalTest.aRemovalsCommitIsSyncedThoughNoEntryFollows` failed before.
- **A vouch that is cut short** after it has written `unbound`, and before any replica has taken its term, leaves an object that refuses the shard's later claims. That is real, and `aVouchThatWasCutShortKeepsLaterAbsencesFromServing` pins it.
  Raising the term first would make every vouch that fails for want of the store pause the sales. An owner that took the term from the store could share it with a vouch that is under way. I tried neither.
- **A start behind a cut, in a larger cluster.** Waiting shard by shard needs the witness to keep the old time for some shards and not for others, or else [the second way to be proven](bugs/started-behind-a-cut.md) that was given up. I did not try again.
- **A heartbeat from an empty node ends a start's doubt.** Not counting an unproven voter would make two restarts beside a reboot wait for the store. The case needs lost nodes that ran on, which give receipts until they read the archive anyway. It is unchanged, and was not reproduced.
- **A store that hangs** is noticed after up to 4 s, and the manual now says so. A shorter limit would withdraw absences beside a store that is only slow.
