# Versions, receipt ids, tokens, editions and cursors repeated after a recovery

**Found by** a separately run test of the operator's tools, and by a review of the design.

**How it showed.** Version 3 came after version 5, and a receipt id was given twice, in three ways: a vouch for a shard in format 1, a vouch that left an old disk unnamed,
and a second restore within five minutes. Editions and history cursors had no epoch at all.

**Cause.** Format 1 ignored a token's epoch, a vouch for a minority started none, and a restore knew only the backup and the clock.

**Fix.** Every vouch starts an epoch, and its token steps the shard to format 3. A new epoch is also above the bookings' sequences, the bundled receiver's
tokens, and a note that a restore leaves beside its backup. Editions and events' sequences now carry it.

**Cost.** A closed lot gets a new version at every vouch. Two recoveries with the same inputs still choose one epoch, but [the second stays held](old-books-confirmed-twice.md).

**Tests.** `LostHistoryTest.aVouchHoldsAShardThatIsStillInTheFirstFormat` and `editionsAndCursorsOutrankLostOnes`, `VouchTest.itOutlastsARebootInTheMiddle`, and `OperationsIT`, which restores twice.
