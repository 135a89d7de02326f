# A bidder whom staff had approved was still told "declined"

**Found by** a separately run test of the pages in Chromium.

**How it showed.** 65 s after the approval the page had no bid button, and showed the old limit.

**Cause.** No stream tells of a registration, and the page asked again only while it was pending.

**Fix.** It asks every 3 s while the bidder is pending or declined. Any signed-in page that is in view also asks once a minute, for a new limit, a
decline, or a registration that staff made.

**Cost.** One more read a minute for each such page.

**Test.** "a declined bidder's page shows an approval, and then a new limit", in `web/e2e/truths.js`.
