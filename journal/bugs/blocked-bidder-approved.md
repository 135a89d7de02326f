# A bidder whom the file called blocked was approved

**Found by** a separately run test of imports.

**How it showed.** `Blocked: yes` beside `Status: approved` approved the bidder. The summary named the column as unused.

**Cause.** A column like a status was refused only if the file had no Status.

**Fix.** A yes under Blocked, Banned, Suspended or Declined is refused if the row's status is approved or empty.

**Cost.** Such a row must be corrected.

**Test.** `BidderListTest.aBidderWhomAnotherColumnBarsIsNotApproved`.
