# A double tap answered the question that its first tap raised

**Found by** a separately run test of the pages in Chromium.

**How it showed.** On a small phone a bidder double-tapped "Bid £110" as the ask jumped. The second tap fell on "Confirm £450".

**Cause.** The dialog took a Confirm from the moment that it opened. So did the second Confirm after a change of charges.

**Fix.** A Confirm counts only if its press began 400 ms after the figures were shown, and it is not the second click of a double one. Otherwise the
dialog says that no bid was sent, and stays. Maximums are treated alike. Moving the buttons apart would hold only for the screens that were tried.

**Cost.** Nobody can confirm in under 400 ms.

**A wrong turn.** The tests first skipped the 400 ms by moving the page's stopwatch on. That dated a bid after a rise in the premium which it had
preceded, so it was rightly taken. They now wait if the stopwatch is running.

**Test.** "a second tap does not confirm a price that there was no time to read", in `clients/web/e2e/slips.js`.
