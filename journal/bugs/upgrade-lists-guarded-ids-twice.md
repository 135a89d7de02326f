# After the upgrade, ids with an apostrophe were listed twice

**Found by** a separately run test of imports.

**How it showed.** Format 4 stored `'100` as written. The same file then created `100` beside it. A one-row list did the same to `'t Hooft`.

**Cause.** The reading of ids changed, and nothing looked for the old spelling.

**Fix.** It is one more respelling: the same lot or bidder if the rest agrees, and otherwise refused. A consignor's code keeps its stored spelling too, or a seller would stop matching their lots.

**Cost.** One more look-up for each new row.

**Tests.** `FilesAfterUpgradeTest`.
