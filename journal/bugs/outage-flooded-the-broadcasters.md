# An outage of the ledgers made pages give up healthy broadcasters

**Found by** a separately run test, and at full size.

**How it showed.** With the ledgers away for some seconds, up to three quarters of the pages heard nothing for 3 s and gave up their streams. Broadcasters lost their leases for lag.

**Cause.** Each page was sent a `stale` and then a whole state for each of its 48 lots, and dialled another server meanwhile. Late beats and the withdrawal of invitations carried those states ahead of everything, in turns with no bound.

**Fix.** [One message each way, a few scouts, and slices](../out-of-touch.md).

**Cost.** Two new messages, for streams that ask. The crowd of a lane that really is cut off leaves a few seconds later.

**Tests.** `TouchTest` and `ExpressTest`.
