# Reopen kept the paddle that the hammer had named

**Found by** a separately run test of the rules.

**How it showed.** The room led with no paddle, and the clerk hammered to 71 for 17. After Reopen, 71 led with the price committed, a hammer
to 17 was refused, and a plain hammer sold to 71.

**Cause.** The provisional hammer made its buyer the leader and noted a bid for them. Reopen changed only the status.

**Fix.** In format 3 the lot records that the hammer named its leader. Reopen gives the lead back to the room, and the bid is noted only at the
sale. Withdraw and void did so too at first, [wrongly](withdrawal-sent-outbid.md).

**Cost.** The lot joins that buyer's list of bids at the confirmation rather than at the hammer.

**Tests.** `NamedPaddleTest`.
