# A dash under Closing Group linked unrelated lots

**Found by** a separately run test of imports.

**How it showed.** A late bid on one lot extended all that had `-`, `N/A` or `none` there.

**Cause.** Any text was a group's name.

**Fix.** The column shares the reading of placeholders that consignors' codes had. Those that say "none" are no group, and a yes or no is refused. A lone N, X or Y among other names is a name.

**Tests.** `NothingDroppedTest.aPlaceholderIsNoGroup`.
