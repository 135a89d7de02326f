# Files that 0.6.0 took were refused, and new ones were called faulty in an upgrade

**Found by** a separately run test.

**How it showed.** Charges and Tax Class columns that `skip_unknown` had left out refused the file. So did an Artist column, once a lot had closed. In mid-upgrade a Stock Number column got 422.

**Cause.** The new headings were read whatever the sale had, and were forgotten while its format was old.

**Fix.** `skip_unknown` leaves those two out where the sale has no such codes. A closed lot gains no attribute. The headings are always known, so an older shard answers `upgrading`.

**Cost.** None.

**Tests.** `OtherGoodsApiTest.columnsThatAnEarlierReleaseLeftOutRefuseNoOldFile`, `ColumnsTest.theUsualColumnsOfAPlatformNeedNoOption`.
