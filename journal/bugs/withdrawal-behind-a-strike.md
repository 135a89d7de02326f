# A withdrawal that waited for a strike came too late

**Found by** a separately run test of closes during a long strike.

**How it showed.** While 100,000 bids were carried to another lot's re-offer, a lot was withdrawn 0.45 s before its end. The withdrawal got `closed`, and the lot was sold. A later end and a re-offer fared alike.

**Cause.** The close waited for the command, but the command was judged by the time at which the strike ended.

**Fix.** A correction or a save is in time if it reached the owner before its lot's end, and the lot has not closed. The log already said how long each command had waited.
Only that test uses the earlier time. Applying the whole command as of then, as is done for a bid, would put its event before later ones, and shorten a re-offer's two minutes.

That alone would have let a later end reopen a lot on which a bid had just been refused as `closed`. So such a bid now waits too, behind the command.
It waits on for up to 250 ms after the strike, while the owner logs the command again. If that takes longer, or a clerk's late bid for a client slips in, the end stands and the save is refused.
At first any event after the end was taken for such a refusal, so one save that had waited made the next one late. The sale now [keeps the latest end that was told](pause-behind-a-strike.md).

That passed the first script, but a separately written one failed nine times in nine, for two more causes. The unit test had logged the command again by hand, and so skipped both.

| Cause | Fix |
|---|---|
| The owner keeps two batches of closes in flight. The one after the strike's last step was ahead of the command | That batch passes the sale over |
| For a save or a re-offer, the gateway first reads the sale's time zone. That read waited for the strike, so the command held no close | It asks as a list of sales does, which never waits |

A catalogue file takes several entries, and takes effect only at the last, so it cannot count from its arrival. It gets back the time that it waited instead.
While the rest is checked, its sale's closes and late bids run that far behind, and its rows are judged by the same clock. Holding them until the file was done would let a dead gateway stop closes for 10 s.

**Cost.** After a strike for which something waited, its sale's next closes take one more entry.
If that was a catalogue, they can be as late as its wait was long until it has been checked. Meanwhile the owner logs the due closes and late bids over and over.

**Since format 6** a single command is [dated as a bid is](../dating-staff-commands.md), so no late bid gets ahead of it. One can still get ahead of a list or a file, in both ways, which `LongStrikeTest.aLateBidThatIsRefusedJustAfterAStrikeStillDefeatsAListThatWaited` pins.

**Tests.** `LongStrikeTest.aCommandThatWaitsPastItsLotsEndCountsFromWhenItCame`, `aSaveThatWaitedDoesNotMakeTheNextOneLate`, `noBidIsToldOfAnEndThatThenMoves` and `aFileGetsBackTheTimeThatItWaited`, and `BehindAStrikeApiTest`.

**A failed attempt.** The gateway first marked its query with a new field. That was of format 5, so until the last node was upgraded every save of a lot got `upgrading`. `RollingUpgradeIT` caught it, and the field is gone.
