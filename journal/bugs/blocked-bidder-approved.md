# A bidder whom the file called blocked was approved

**Found by** a separately run test of imports.

**How it showed.** `Blocked: yes` beside `Status: approved` approved the bidder. The summary named the column as unused.

**Cause.** A column like a status was refused only if the file had no Status.

**Fix.** A yes under Blocked, Banned, Suspended or Declined is refused if the row's status is approved or empty.

A further test found that rule both too wide and too narrow. It refused `Declined Marketing` and `Email Blocked`, and passed `is_blocked`, `IsBlocked`,
`Blacklisted` and `Barred`. The words now count anywhere in a heading, with or without a Status, unless it is about messages.

The next test had `Blocked: x` approved, since only a known yes counted. Now anything counts but an empty cell or a known no, so a no in another language is refused too.

**Cost.** Such a row must be corrected. A heading such as `Card Declined` may or may not bar a bidder, and must be renamed.

**Since 0.5.0** this list of words is gone: [any unknown column with data is asked about](../unknown-columns.md).

**Test.** `ColumnsTest.noUnknownColumnOfBiddersIsDropped`.
