# Lost books went unnoticed after a restore or an upgrade

**Found by** separately run tests of the archive and of upgrades.

**How it showed.** A site was lost. Its receiver came back from an older copy and its ledgers from the archive. The books lacked two settled lots, and the status said `Healthy`.
It also said so when books that 0.4.0 had filled were emptied before the next settlement.

**Cause.** A shard with no [position of the books](../held-charges.md#lost-books) took them for whole. A restore forgot the positions, on the assumption that it had just read the
books, which one from the archive does not. And only a delivery gave a first position.

**Fix.** From format 5 a restore keeps the positions. A shard that has settled something and has no position asks the bundled receiver for its present one, and logs that.
It asks only a receiver that has answered the announcement as the bundled one, so no other gets a `PUT` for it.

**Cost.** A restore beside other books than the backup knew, such as a rehearsal's empty ones, reports them as lost until a resend.

**What is left.** A loss from before the first position cannot be seen.

**Tests.** `DisputesTest.aRestoreRemembersWhereTheBooksStood` and `BooksWatchTest`.
