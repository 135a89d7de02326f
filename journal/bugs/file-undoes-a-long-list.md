# A file approved a bidder whom a program's long list had made pending

**Found by** a separately run attempt to break the fixes to imports.

**How it showed.** A JSON list of 301 bidders made one pending. A file that said `approved` then approved her, where after a short list it was refused. A paddle went the same way.

**Cause.** Format 4 kept no record of a file's defaults, so a bidder who was last saved by a list in steps was taken to have a file's values. Nothing checked that the list was from format 4, or a file.

**Fix.** A sale now notes how many writes it had before format 5, in `Edits.before_fifth`, and only a list among those counts. `pending` is never a file's default, so it is never assumed to be one.
The same number spares new sales every other guess about older data.

**Cost.** In a sale from before the upgrade, approving by file someone who registered themselves, and whom an old file then changed, needs `edits=replace`.

**Tests.** `FilesAfterUpgradeTest.aFileDoesNotApproveABidderWhomALongListMadePending` and `norDoesItTakeAPaddleThatALongListGave`.
