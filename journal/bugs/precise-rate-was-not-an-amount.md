# A rate of 8.375% was refused as "not an amount"

**Found by** a separately run test of the pages.

**How it showed.** The terms' form gave no hint of the cause.

**Cause.** A rate is whole basis points, and was read as an amount with two places.

**Fix.** The message says that a rate may have two decimal places, and the manual states the limit.

**Cost.** None.

**Tests.** `money.test.js`.
