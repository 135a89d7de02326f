# Keys typed ahead acted on a lot, ask or leader that the clerk never saw

**Found by** a separately run test of the staff pages, with a gateway frozen for under a second.

**How it showed.** `200 Tab 11 B H N` sold the lot to an absentee whose maximum of £200 won the tie. In `H N 500 B`, H and N were refused
and the £500 went on the old lot. With a frozen gateway B showed nothing for 8 s, and two more presses recorded £110 and £120.

**Cause.** The queue ran on after a refusal. It judged a bid by its price alone. A bid with no amount took whatever the ask had become.
Only answers were shown.

**Fix.** `Turns` holds every command, with pauses and the dialogs' corrections, and lists those that wait. A failure drops those behind it,
as does a bid whose paddle does not then lead. B bids the ask that was on the screen, or that the clerk has just typed. A key pressed on one
lot is never used on the next. H, C and N are refused while the screen has a price but has yet to name its leader.

Dropping only the queue is not enough: a healthy cluster refuses H before the finger reaches N. So keys are also dropped until the keyboard
has been still for 500 ms. A dropped W is followed by its reason, in which "chips" would confirm, hammer and pass, so then the console
waits for Escape. Demanding Escape every time was rejected, since a book bid answering the room is routine.

The version alone left a hole, found while using the fixed console. An internet bid that was drawn just before B fell made the room's £100
a bid of £110, and one drawn just before H took the lot. So, as on the bidder's page, what someone else changed in the last 400 ms counts
as unseen (`Glances`). A typed amount or paddle still goes through on the same lot. Two smaller cases came with it: U ended a colleague's
pause that was not yet on the screen, and an Enter held down gave Withdraw its second confirmation.

**Cost.** While others bid more often than every 400 ms, the clerk must type the amount. `B B B` faster than the answers records one bid, not three. A bid with a paddle takes one more read before the next key goes.

**Limit.** The console cannot tell whether the clerk looked. A key pressed after these pauses acts on what is drawn.

**Tests.** `clients/web/e2e/keys.js`. The evening's `B B B` now waits for each ask.
