# One house's postdated tokens could undo another's revocations

**Found by** reading, when [revocations got a cap](revocations-filled-a-disk.md).

**How it showed.** In a test, a house that controls its provider showed 300,000 tokens that were dated an hour ahead. Another house then revoked a bidder whose token was dated ahead, and that token stayed good.
The first house could also grow a gateway's list without end, since each revocation keeps every date that its person has shown.

**Cause.** All houses shared one cache of dates, and what a revocation took from it was in no cap.

**Fix.** Each house has its own cache. A token that is dated ahead gets 401 once its house has 100,000 entries in the list, or its person 1,024 far dates.
Refusing every token that is over a day ahead was simpler, but a provider with a wrong clock works today, and would have stopped.

**Cost.** The bound on memory is now for each house.

**Test.** `DatesAheadTest`.
