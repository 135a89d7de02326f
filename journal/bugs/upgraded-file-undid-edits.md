# After the upgrade, an unchanged file undid edits

**Found by** a separately run test of format 7's fixes.

**How it showed.** The file that 0.7.0 had imported put back an attribute that staff had removed. Its dash under Saleroom Notice was refused, or with `edits=replace` deleted a notice that staff had typed.

**Cause.** Format 6 kept one hash for a lot's attributes. The row was compared with it only after merging had changed its order, and a name with no base counted as new. The dash is now read as blank, so it no longer matched its own hash.

**Fix.** The row is compared as it was sent. If neither it nor the lot matches the old hash, a name's base is unknown, and a cell that differs is in doubt. The hash of a usual placeholder counts as a blank base.

**Cost.** One more cell marks a list whose base has been split. A changed file may need `edits` for a lot whose attributes were edited under 0.7.0. A placeholder with an odd spelling, such as four dashes, is still refused as doubtful.

**Tests.** `FilesAfterUpgradeTest.anAttributeThatWasRemovedInFormat6StaysAway`, `FilesAfterUpgradeTest.aDashThatIsNowReadAsBlankIsStillAnOldCell`.
