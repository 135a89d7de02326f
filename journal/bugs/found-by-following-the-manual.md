# Two faults found by writing a client from the manual

## A close was announced twice

**How it showed.** A bidder who watched a live sale's current lot, and led it, got the same `passed` twice. `won` did likewise.

**Cause.** Such a stream also follows the lot's own feed, unseen, so that it hears the outcome after the sale moves on. That watch ends with its notice.
If the current lot's feed brought the close afterwards, it began a new one, which knew nothing of the first.

**Fix.** A stream remembered the last close that it announced. Another lot's close between the two feeds still let the repeat through, so [the watch is now kept](current-lots-win-was-forgotten.md).

**Test.** `StreamNoticeTest.theCurrentLotsWinnerIsToldOnceOfTheCloseAndOnceOfEachAdjustment`.

## The Java client took back an `unwatch`

**How it showed.** After `follow("1")` and `unwatch("1-R")`, lot 1-R was watched again when lot 1's state was repeated, as it is after any stale spell.

**Cause and fix.** Every state that named a re-offer started its watch. Now only the first does.

**Test.** `LotStreamTest.anUnwatchedReofferStaysSoWhenTheOldLotIsShownAgain`.
