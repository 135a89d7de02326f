# A run of taps bid on the next lot

**Found by** a separately run test in a browser.

**How it showed.** A bidder tapped about once a second for one lot. The next came on the block, and a tap bid on that with no question.

**Cause.** The page asked only about a tap within a second of the last, or within 400 ms of a change.

**Fix.** It also asks if the last tap was for another lot, and under 3 s ago.

**Cost.** Someone who wants both lots may have to confirm their first bid on the second.

**Tests.** "a run of taps for one lot bids on the next only after a question", in `clients/web/e2e/slips.js`.
