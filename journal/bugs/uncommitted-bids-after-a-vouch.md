# After a vouch, a history can show a bid that got no receipt

**Found by** a test of recoveries whose logs had forked. **Not fixed: no rule can drop just those bids.**

**How it shows.** The survivor of a lost majority holds Ann's bid at the end of its log. The books say that the lot was sold to Bob. After the vouch, its history has her bid and then his close.

**Why no fix exists.** Take two runs, in which A and B are then destroyed.

1. A and C sync Ann's bid, and A gives her a receipt. C is cut off before it hears of the commit. Bob then bids more, and wins.
2. C syncs the bid and is cut off, and A dies before its own sync. A and B go on without the bid. Bob bids the same amount, and wins.

C's disk and the books are the same in both. Dropping the bid loses a receipt in the first, so it stays in the second. Ann was told that her bid's outcome was unknown, and such a bid may always take effect later.

**Not built.** Marking every entry past the survivor's last known commit as unconfirmed. That marks the first run's bid too, though it has a receipt. A replica does not save its commit index, so after a restart it would mark all that its database lacked.
The close already says that it was recovered after a vouch.

**In 0.6.0** such bids [are marked](uncommitted-bids-looked-confirmed.md), and that entry names the tests.
