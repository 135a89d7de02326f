# A live sale kept a withdrawn first lot as its current one

**Found by** a separately run test.

**How it showed.** Lot 1 was withdrawn before the start. `current_lot` still named it, so bidders' pages and the room display opened on it.

**Cause.** Before the start, only the adding of a lot chose the current one.

**Fix.** In format 3, a withdrawal or a new lot moves an unstarted sale on from a withdrawn or void lot to the first that is left. A lot that was
on the block stays until the next is opened, so that the room sees what became of it.

**Cost.** The withdrawal reads the closed lots that follow. A sale that was in this state at the upgrade stays so until its next withdrawal,
new lot or start.

**Test.** `FirstLotTest`.
