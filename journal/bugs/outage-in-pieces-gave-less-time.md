# An outage that was logged in pieces gave less time

**Found by** separately run tests.

**How it showed.** After most ledgers froze for 15 s, the first lot had 7 s left and not 15. When every gateway froze while a broadcaster had a page, lots closed up to 1.5 s early.

**Cause.** Each gap had its own grace, and gave back only its own time. The broadcaster was still heard, so the gateways' leases expired after 1.5 s. That short gap moved only lots that were due, and the long one began after it.

**Fix.** From format 7 such gaps are [one outage](../one-outage.md), which begins when the last way in was last heard.

**Cost.** Failovers that come less than 2 s apart now add up to a long gap. A sale's state has two more numbers once an outage has moved it.

**Tests.** In `GapsTest`, `anOutageInTwoPartsHasTheGraceOfTheWhole`, `anOutageGivesNoLessTimeForBeingLoggedInPieces` and `timeThatAShortGapPassedOverIsGivenBackOnceTheOutageIsLong`. Also the end of `leases/outage.txt`.
