# A pass, or a hammer with a paddle, acted on a bid that the clerk had no time to see

**Found by** a separately run test of the staff's pages in a browser.

**How it showed.** A colleague's telephone bid of 500 was drawn 93 ms before H. The lot went for 500 to the paddle that had bid 100. P, 100 ms after a first bid, passed the lot.

**Cause.** The 0.4 s guard lived inside the check that the leader is known, which those two commands do not need.

**Fix.** Every hammer and pass is refused if someone else changed the bidding in the last 0.4 s.

**Cost.** The clerk presses again.

**Test.** "nor does a pass, or a hammer that names a paddle", in `clients/web/e2e/keys.js`.
