# Three gaps in deleting and erasing

**Found by** reading. All three fixes begin with format 7.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A file gave back a name that 0.6.0 had erased, in a sale that never knew the bidder | A shard kept no mark of an erasure before format 6 | Each owner reads its houses' changes once, a page a tick, and logs the marks that its shard lacks. It erases nothing again, so a name that staff have since typed stays | `HouseAuditTest.norDoesOneThatCopiedTheErasureInFormat5` |
| A period deleted a sale together with a later booking that a recovery had kept for a lost lot | The period counted from the last lot that the shard had | It counts from the last kept booking too. Keeping such a sale for good would break the house's period instead | `RevivalTest.aPeriodCountsFromTheCloseOfALotThatOnlyTheBooksHave` |
| A house that deleted sales stayed over its share of a disk | Its count never fell | Each sale counts its own records, and gives that back. A block of events is given back when it is dropped | `DraftDeletionTest.aDeletedDraftGivesItsHouseTheRoomBack` |

**What failed.** The sale's count first had a row of its own. That added a read and a write to each registration, and so to a bidder's first bid, which `CostTest` caught. It is now in the sale's state, which such an entry has in hand.

**What remains.** Each record's 256 bytes for its line of history are never given back, since a house could otherwise fill a disk by making and deleting drafts. Nor are records from before format 7.
