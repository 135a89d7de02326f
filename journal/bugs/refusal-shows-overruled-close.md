# A bid's refusal shows a close that the books are about to overrule

**Found by** a separately run test of the recovery's fixes. **Still open; no fix has been tried.**

**How it shows.** Between a vouch and the reading of the books, a bid gets `closed`, with the time and ask of a close from an uncommitted tail. No buyer is named.

**Cause.** Reads and watches are withheld then, but bids pass so that retries get their receipts, and `closed` is judged before `paused`.

**Test.** `known-issues/refusal_shows_overruled_close.py`.
