# A correction fell on a bid, a leader or a hammer that its clerk had not seen

**Found by.** A separately run test of the pages, with two clerks.

**How it showed.** Z, pressed 100 ms after a colleague's good bid, preselected and struck that bid. After a mistyped ask, Z preselected the good bid before it.
After "The lot has changed", a second Enter cut a newcomer's maximum, or undid a colleague's hammer.

**Cause.** Dialogs were exempt from the 400 ms that other commands allow for the clerk's reaction, on the theory that a dialog is read. It is not: its Enter is typed ahead.
The list preselected only bids. The second try named no version at all, so that a busy lot could be withdrawn.

**Fix.** A correction names the version that the clerk had time to see, and the list preselects staff's last move up to that version. An ask counts as a move, and a bid that took an ask is offered together with it ([when that is preselected](undo-struck-a-good-ask.md)).
After a change the first try says so. A later one reads the lot, and names that version. It never goes ahead if the status has changed, or for a maximum, the leader.

**Options.** Refusing the key outright, as H does, would keep Z from ever opening on a lot that gets a bid every 400 ms. Naming the version that the refusal showed would do the same to its Enter.
On a timed lot the fifth attempt still names no version, since in a storm none lasts a round trip. It has no hammer, and a maximum is lowered only for the bidder who is named.

**Wrong turns.** The first version judged the change at the key, so the clerk's own command, shown but not yet answered, counted as a colleague's. That is now judged when the answer has come.
The list of bids was thought to take `names=true`, as the history does. It does not, so the paddles are read afterwards, and do not hold up Enter.

**Cost.** A second try takes two more round trips. A correction within 400 ms of a re-offer's appearing is refused, unless the clerk made that re-offer.

**Tests.** `e2e/unseen.js`.
