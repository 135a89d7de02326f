# A short file's new lot closes ahead of its turn

**Found by** a separately run test of imports.

**How it showed.** A file had only a new lot 6 and lot 5, which closes early with its group. Lot 6 closed before lots 2 to 4.

**Cause.** [The last lot in its turn](new-lot-followed-one-out-of-turn.md) is known only from the file's own rows.

**Fix.** Before a new lot without a time is staged, `SkippedLots` reads the sale's lots since the file's last row that is in its turn, in bounded steps.
If the last of them that is in its turn would not close first, the file is refused, and that lot is named. A first close says where the file begins, so no lot before its first row counts.

Two others were rejected on paper. Refusing every such file would also refuse those of sales in which each lot has its own time.
Placing the new lot after the one that was found would guess at the gap, and at whether the sale's parts close in the order of their numbers.

**Cost.** Two more looks at the store for each new lot of a timed sale that has lots. A short file that begins out of turn takes one more step for every 2,000 or so lots before it.

**Tests.** `TimetableApiTest.aShortFilesNewLotDoesNotFollowOneThatIsAheadOfItsTurn`, `TimetableTest.theLotsBeforeAShortFileAreSearchedInSteps`, and `TimetableAndEditsPropertyTest.evenIfNewLotsComeInShortFiles`, of whose 40 seeds 15 showed the bug.
One more met a documented refusal that the model lacked: a first close for a row whose re-offer has a time of its own. Only the new runs allow that.

## What a second test found

A separately run test of that fix found three faults. Each has a test in `TimetableApiTest`.

| Fault | Fix | Test |
|---|---|---|
| Lots 101 and 102 had their own times, a day before lots 1 to 3. A file of 102 and a new 103 was refused, though 0.5.0 takes it. | The search does not count if the new lot follows one whose time a row gave, and closes before the sale's first lot. | Undone in format 6 |
| Lots with their own times count as out of turn, so a new lot could follow a group past them. | Lots that the last row's group spans now count, unless staff moved them. | `aShortFilesNewLotDoesNotFollowAGroupPastLotsWithTheirOwnTimes` |
| So do the lots that an earlier short file added after a group's lot. | The same. | `norPastThoseOfAnEarlierShortFile` |

So that adding the named lot helps, a group whose first lot has no row no longer takes the timetable back behind the rows that it spans.
The first attempt excused every new lot that closed before the sale's first. The property test then had one follow a lot that staff had moved early, so a lot's cells now say where its time came from.
That costs one more look at the previous row for each new lot.

A short file was still refused if it adds to a part with its own times that closes between two others. Giving the new lot a time works.
Excusing every lot that follows a time of its own was rejected on paper: `theLotsBeforeAShortFileAreSearchedInSteps` has one that would close in the midst of 5,000 earlier lots.

## What a third test found

A separately run test of the last fix found two faults.

**A new lot follows one that staff moved early.** Lots 1 to 3 close from 19:00. A row gave lot 4 its time, and staff move it to 18:00 in the draft. A file of 4 and a new 5 is taken, and 5 closes before lots 1 to 3.
This came with the last fix: the build before it refuses the file. `Turns.followsOwnTime` does not ask whether staff have moved the lot.
And `own_time` is never cleared, so the same happens if a first close and a gap have since replaced the row's time.

**Moving the first lot brings back a wrong refusal.** Lots 101 and 102 close a day before lots 1 to 3, and staff move lot 1 by ten seconds. A file of 102 and a new 103 is refused.
`SkippedLots.isInEarlierPart` compares only with the sale's first lot, and excuses nothing if staff have moved that one.

## The end of it

All three came from the exception for an earlier part, so format 6 [drops it](../refusing-doubtful-rows.md), and `own_time` with it. Both early closes are now refused.
The wrong refusals became the rule: such a lot needs a time. `TimetableApiTest` has all four cases, from `aNewLotOfAPartThatClosesBeforeTheSalesFirstLotNeedsATime` on.
