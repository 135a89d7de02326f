# Cancel placed the bid

**Found by** a separately run test of the pages in Chromium.

**How it showed.** The ask jumped from £110 to £450, the page asked, and the bidder cancelled. A bid of £450 was saved if they tapped Cancel twice, or
held Enter on it.

**Cause.** Closing the dialog uncovered the button and gave it the focus, and neither counted as the button appearing. Only a dialog ignored a
repeating Enter. A notice with Dismiss or Stop could lie over the button in the same way.

**Fix.** The button's 400 ms start again when a dialog leaves the page, and when the notices over it change, whoever removed them. Every page ignores
a repeating Enter outside a text area. Dropping double clicks, as the staff's pages do, was rejected: it depends on what the browser counts, and drops
a meant bid in silence.

**Cost.** A bid that is meant within 400 ms of a Cancel or a Dismiss takes one more tap.

**Test.** The first three in `clients/web/e2e/slips.js`. The test of the 400 ms in `pages.test.js` had required that a tap 1 ms after Cancel places a bid. It
now requires the question at 399 ms, and the bid at 400.
