# A bidder's own maximum was said to have been lowered by the house

**Found by** a separately run attempt to break the fixes to the pages and clients. The notice of a lowered maximum brought it.

**How it showed.** A limit cut Alice's maximum of £400. She later bid £300 on another device, and the first said "The auction house has lowered your maximum from £400 to £300".

**Cause.** The page saw only that the amount had fallen. A bidder's list of bids does not say who set it.

**Fix.** The page says what it knows: the two amounts, and that if the bidder did not make the change, the house did.

| Other way | Why not |
|---|---|
| Keep quiet after a cut | A device that was closed never sees the cut |
| Mark a lowered bid in the ledger | Exact, but it changes stored state, and the mark must be carried through every re-offer |

**Tests.** `e2e/notices.js`: "a lower maximum of their own is not put down to staff".

**Since.** Format 6 marks a lowered bid after all, and the page names the house only then. See [the bidder's screen](../bidders-screen.md#news-without-a-record-on-the-device).
