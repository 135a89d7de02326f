# An old node that returned in mid-upgrade dropped a reserve

**Found by** a separately run test of the operator's tools.

**How it showed.** One ledger was down while the others and the gateway were upgraded. Staff imported a catalogue with no Reserve
column. The third ledger came back on its old release, cleared the reserve in its own copy, and later sold the lot for 100.

**Cause.** The format gated rules, but not fields. A new gateway sent "this file has no such column" into a shard that was still in
format 1, and an old replica skipped that field.

**Fix.** `Formats.neededBy` walks a command's fields, whose numbers say which format brought them. While its shard is older, the
owner answers 503 `upgrading` and logs nothing. Applying such a command as the old release would was no option: entries that 0.3.0
has answered would then change.

A node that had been upgraded and was then started on the old release again could replay unflushed entries by the wrong rules. So
the folder's format rose too, at the first sync, and older releases refuse it.

**Cost.** If gateways are upgraded before the last ledger, against the changelog's order, imports and conditional edits wait for it.
Going back to an older release on one node now needs an empty folder. The walk runs only in a shard that has yet to step.

**Tests.** `FormatsTest`, `UpgradeTest`, and `WalWriterTest.anOlderFolderTakesOnThisFormatWithItsFirstSync`.
