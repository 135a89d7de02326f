# After a lowered reserve, a strike sold the lot to a hand that had only taken the slip's ask

**Found by** a separately run attempt to break the fixes to strikes. Those fixes brought it.

**How it showed.** A maximum of 3,000 was entered by mistake. The reserve was lowered to 1,000, which lifted the price to that. A hand took the ask of 1,100. After the strike it led at 1,000, where the underbidder should have led at 120.

**Cause.** The replay tells a jump from an answer by the ask that the bid met, which it works out from the bids and asks before it. A lowered reserve moves the ask too, and was not among a lot's moves.

**Fix.** In format 5 it is one. It is not replayed, and cannot be struck. Storing the ask in each bid would have been exact for every cause, but would have made every bid of a storm longer.

A reserve that was lowered before the upgrade is not linked, and was at first still missed. So in a sale from before format 5, the replay of a lot that staff have edited reads every event, as it does for lots older than the links. That takes more steps on a lot with many refusals.

**Tests.** `RoomReplayTest.aHandThatTookTheAskAboveALoweredReserveOnlyAnsweredTheSlip` and `aReserveThatFormat4LoweredHadRaisedTheAskToo`. The model of `CorrectionsPropertyTest` never lowers a reserve.
