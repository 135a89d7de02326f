# An adjustment charged a new buyer on the first buyer's terms

**Found by** a separately run test of the auction rules, on real processes.

**How it showed.** A cancelled lot's after-sale was booked at 25% when the premium was 15%. A lot that closed under 20% went, at the winner's old 10%, to someone who never bid.

**Cause.** A lot keeps what its winner is charged by, and adjustments took that for the terms of the close. A cancelled lot still counted as sold.

**Fix.** From format 5 the terms of the close are found by its time, which also serves lots that closed earlier. An after-sale of a cancelled lot takes today's, and keeps them for later adjustments.

**Tests.** `DatedChargesTest`. The twin in `ChargesTwinTest` had the same mistake as the code, and now follows the manual.
