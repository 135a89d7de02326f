# A double click undid a pause, approved a stranger, and recorded two floor bids

**Found by** a separately run test of the staff's pages in a browser.

**How it showed.** With two clicks 150 ms apart, "Pause sale" paused and resumed, and "Approve" approved the next bidder too.

**Cause.** The pages redraw in some 30 ms, and put another live button under the pointer. Each click was a valid write on a fresh revision.

**Fix.** The staff's pages and the console drop any click on a button that the browser counts as the second of a run. One listener covers every button, later ones included.

**Cost.** Two clicks that are both meant must be as far apart as the system's double-click time. Keys are not affected. The console logs each click that it drops: at first it did not, and a quick second floor bid vanished.

**Test.** "a double click neither ends its own pause nor approves the next bidder", in `clients/web/e2e/crossings.js`.
