# A list or file of lots could lose the race with a lot's end

**Found by** a review, and listed as a known issue.

**How it showed.** Staff sent a list that put a lot's end off. Its last byte went 120 to 300 ms before that end. With 3,000 or 10,000 rows the lot passed and the list got 409, in three runs of three.

**Cause.** A list has no date, and no close waited while a gateway parsed it or the ledger checked it.

**Fix.** It takes a `StaffHold` from its last byte until it is saved or refused, as a file of bids does. The end then cannot become final. After 2.3 s the hold moves the sale's ends instead, and the list is applied to open lots. The same three lists were all saved.
Dating its steps would be quicker, but needs a format, and a rule for ends that pass between steps.

**Cost.** Each list makes one more read. One that changes a lot whose end has passed meanwhile takes about 2.5 s. While a long import runs, the lots of its sale that fall due stay open.
A retry after a 503 must come within 2 s, as a bid's must. The upload itself is not covered.

**Tests.** In `DatedStaffApiTest`, `aListOrFileOfLotsHoldsClosesUntilItIsSaved` and `aListThatIsNotJudgedEarnsTimeForItsRetry`.
