# A vouch lost a receipt and said that the disks were current

**Found by** reading, when [that kind of vouch](../logged-absence.md#a-vouch-that-pauses-nothing) was built.

**How it showed.** In the simulator, the store and one ledger went down, a second ledger's disk was copied, and a bid got its receipt. After a power cut the copy came back and the third ledger was named as lost. The bid was gone, and the sale ran on with no pause.

**Cause.** A disk counted as current if it had all of the archive and little more. But the archive and both survivors then hold the same bytes as if the power had failed at the copy. The loss has no bound of 12 s either, since the copy may be from just after the store went down.

| Option | Verdict |
|---|---|
| Say that the last 12 s are unproven | It only warns, and the figure is untrue |
| Pause the sales that took a bid in them | The lost bid may be a sale's only one |
| **Only a proven replica is current** | Chosen. It deletes the special case |

**Cost.** After a power cut from which a ledger never returns, the vouch pauses that ledger's sales, and staff resume them. With a receiver that cannot be asked, it also needs `--whole-archive` or the bookings, like any other.

**Tests.** `LoggedAbsenceTest.aVouchPausesIfASurvivorIsACopyFromTheArchivesLastMoment`. The test of a vouch after a power cut now expects the pause, and the drill resumes its sales.

**Also.** The command's last advice told operators to empty the folders of nodes whose replacements were running under the same names. It now speaks only of the old folders.
