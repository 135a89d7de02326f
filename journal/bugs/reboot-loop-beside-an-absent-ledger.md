# A ledger that rebooted in a loop beside an absent one stopped shards

**Found by** a separately run test, in three runs of three.

**How it showed.** C is [logged as absent](../logged-absence.md). A reboots again and again on its own disk, and B is never touched. After two to seven reboots, shards had no owner until C returned. No receipt changed.

**Cause.** B releases while A is down. To bind it again, the leader withdrew the absence, named a new one and confirmed that. A reboot within those three commits found no confirmed absence, and so needed C.

**Fix.** From format 7 the absence keeps its id and its confirmation, and is *renewed*. A renewal has a number, and binds whoever logs it. It is confirmed as an absence is, once every present member has synced it.
A release names the renewal that it ends. A survey heeds every release from the last confirmed renewal on, so it also sees one under a renewal that it has never heard of.

**Not chosen.** A new id that names the old one. A bound replica votes for an absent candidate whose log has another id, and the old absence would still have been in force. [Two other options](../what-a-replica-awaits.md#what-is-left) had already failed.

**The model.** `RENEW` in `absence.pml` allows two renewals, at any time.

| Replicas | Terms | Entries | Faults | Covers | States |
|---|---|---|---|---|---|
| 3 | 2 | 3 | 1 | Commands, renewals, withdrawing and ending | 4,411,543 |
| 3 | 2 | 4 | 1 | The same with no commands | 27,273,654 |
| 3 | 2 | 3 | 2 | The same | 13,609,849 |
| 3 | 2 | 3 | 0 | An earlier generation returns | 1,909,098 |
| 4 | 2 | 3 | 1 | Promotion and removal | 21,895,253 |
| 5 | 1 | 3 | 2 | Two absent, with no withdrawal | 42,868,743 |

All are safe. With withdrawals, the search of five replicas ran out of memory after 43 million states with no error.
A commit is lost if a survey heeds no release beyond its own log's renewal (`ONE_RENEWAL`), or none before an unconfirmed one (`RENEWAL_UNCONFIRMED`). The core's random runs with absences, 6,000 each of three and five replicas, now renew too, and lost nothing.

**Result.** On real processes the shards went on through 20 such reboots, each aimed at the first new receipt.

**Cost.** Two entries after each release, where there were three. The store keeps one more empty object for each.

**Tests.** `ServingQuorumTest.aNodeThatRebootsInALoopNeedsNoAbsentOne`, and three of the core's `LoggedAbsenceTest` with "Renew" in their names.

**What remains.** If B itself reboots before the renewal is confirmed, it still waits for C. It was released, and its disk may have lost what it then committed with C. `aReleaseCountsUntilTheRenewalIsConfirmed` shows that, and `/readyz` fails until then.
