# An old cell passed for a move, and cleared another lot's reserve

**Found by** a separately run test of format 7's fixes.

**How it showed.** Two lots were called "Chair", and staff retitled the second. The next file corrected the first one's title. It was refused, or with `edits=replace` it cleared that lot's reserve and consignor.

**Cause.** The second row's old "Chair" was taken for the first lot's goods under a new number, though that cell was passed over.

**Fix.** A row brings or takes away goods only if its cells would apply. A lot that gains a description while the file adds a namesake with none may really have moved, so that row is still refused, but nothing is cleared for it.

**Cost.** The cells of each row that might be a move are read once more.

**Tests.** `OtherGoodsApiTest.anOldCellThatIsPassedOverMovesNothing`, `OtherGoodsApiTest.aFirstDescriptionBesideANewNamesakeClearsNothing`.
