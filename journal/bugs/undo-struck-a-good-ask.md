# Z, Enter struck the auctioneer's good ask, and an internet bid with it

**Found by** a separately run attempt to break the fixes to the pages and clients. The fix that lets Z undo an ask brought it.

**How it showed.** With no takers at £100 the clerk asked £50, and entered a floor bid by mistake. Bob bid £55 online. Z, Enter struck the floor bid and its ask, so Bob's receipted bid was dropped as under the opening price.
The same keys brought back a mistyped ask of £450 that a second ask had put right.

**Cause.** Any bid at the amount of the ask before it was preselected together with that ask, whatever the ask had done and whatever had followed.

**Fix.** The pair is preselected only if the bid is the lot's newest move, and the ask was above the move before it, or with none, the opening price. Otherwise the bid alone is.
An ask alone is preselected only if it is the newest move. Behind a later bid nothing is, so Enter waits for a choice. Every line can still be chosen by hand.

**Limit.** The list does not give the ask that an ask replaced. One that splits an increment, such as 330 after a bid of 320, counts as a rise. Striking it puts the ask back on the ladder.

**Tests.** `e2e/unseen.js`: the three after "Z undoes an ask, alone or with the bid that took it".
