# Clocks that were fast for four seconds stopped settlement for hours

**Found by** a separately run test of the clients and the webhook.

**How it showed.** With every clock right again, the receiver answered 401 to each settlement.

**Cause.** Webhooks were stamped with the shard's time, which never steps back and loses only 5%.

**Fix.** They bear the median of the voters' wall clocks, so one wrong clock still does no harm. Of two middle readings, the one nearer the shard's time is taken.

**Cost.** None.

**Tests.** `WallClocksTest`.
