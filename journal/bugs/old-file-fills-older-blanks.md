# An old file filled in what had been cleared or erased before the upgrade

**Found by** a separately run test of imports across the upgrade to 0.6.0.

**How it showed.** Under 0.5.0 staff cleared a lot's condition, and erased a bidder. After the upgrade the old files put both back.

**Cause.** Format 4 kept no cells, so such a blank looked like one that was never filled.

**Fix.** Both are now in doubt, so the file is refused until it says `edits=keep` or `edits=replace`.

- A lot's history names the fields that each save changed. A field that is blank and was ever changed has been cleared. A history of over 200 events, or from before 0.5.0, leaves every blank in doubt.
- An erasure left no trace in its shard, except that it raised the house's revision. So a registered bidder with neither name nor email is in doubt if the sale is older than the upgrade and the house has any revision.

**Rejected.** The directory knows whom a house erased. Copying that to the shards again would be exact, but a file could arrive before the copy, so imports would have to wait for it.

**Cost.** In such a house and sale, the first file that names bidders who registered without a name is refused once.

**Tests.** `FilesAfterUpgradeTest.aFieldThatWasClearedBeforeTheUpgradeIsInDoubtAndOneNeverFilledIsNot` and `aNameThatMayHaveBeenErasedBeforeTheUpgradeIsInDoubt`.
