# A tap placed a bid that the bidder did not mean

**Found by** a separately run test of the bidder's page.

**How it showed.** The Bid button appeared where the maximum's box had been, and took a tap meant for the box. A press on one lot,
released after the clerk had moved on, bid on the next. A double tap on a card scrolled the button under the finger.

**Cause.** The 400 ms guard began only when the lot or total changed, and was judged at the release.

**Fix.** The guard also begins when the button appears, moves in the panel, or is scrolled to by the page. It is judged at the
press, and any change between press and release asks for confirmation.

**Cost.** A quick, meant tap after choosing a lot is asked to confirm.

**Tests.** In the browser, "a button that appears, changes or moves under a finger".
