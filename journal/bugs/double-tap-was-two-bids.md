# A double tap was two bids

**Found by.** A separately run test of the pages.

**How it showed.** Against a high maximum, two clicks 450 to 490 ms apart bid £130 and £150.

**Cause.** The button asks first for 400 ms after it changes. On a quick link the first bid was beaten, and those 400 ms were over, within one double click.

**Fix.** It also asks within a second of the last tap, or if the system counts the click as a second one. The count alone would miss touch screens that report none, and the time alone a slow double-click setting.

**Cost.** Someone who means two bids within a second must confirm the second.

**Test.** "A double tap is one bid" in `e2e/slips.js`.
