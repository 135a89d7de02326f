# A platform could count the house's commissions

**Found by** a separately run test.

**How it showed.** The receipts for a platform's bids skipped a number for each bid that staff had entered.

**Cause.** Both took their numbers from one count.

**Fix.** From format 7 platforms' receipts have a count of their own.

**Cost.** None.

**Test.** `PlatformsApiTest.aPlatformsReceiptsDoNotCountTheHousesCommissions`.
