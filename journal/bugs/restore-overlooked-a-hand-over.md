# A restore from a lagging archive overlooked a house's own receiver

**Found by** a separately run test of the operator's tools.

**How it showed.** A copy of the archive ended before a house's first `PUT /v1/house`. The restore asked for no bookings, and a lot that the house had booked was sold again.

**Cause.** Only the archive was asked whether any house had its own receiver. The bundled books had the hand-over, but their answer left every mark out. A vouch made the same mistake.

**Fix.** The receiver also says how many houses have hand-overs. If any has, the recovery needs the bookings or `--whole-archive`, as when the archive knows of the house.

**Tests.** `LatestBookingsTest` and `ArchiveRollbackTest.soItDoesIfOnlyTheBooksKnowOfThatReceiver`.
