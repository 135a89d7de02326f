# A bidder whom staff had approved was still told "declined"

**Found by** a separately run test of the pages in Chromium.

**How it showed.** 65 s after the approval the page had no bid button, and showed the old limit.

**Cause.** No stream tells of a registration, and the page asked again only while it was pending.

**Fix.** It asks every 3 s while the bidder is pending or declined. Any signed-in page that is in view also asks once a minute, for a new limit, a
decline, or a registration that staff made. A later test found that this last took up to a minute, where seconds were promised. A page in view that
shows the form to register now asks every 3 s too. An answer that crosses the form's own is dropped.

**Cost.** One more read a minute for each such page, and one every 3 s for each that shows the form.

**Test.** "a declined bidder's page shows an approval, and then a new limit", in `clients/web/e2e/truths.js`, and
"a bidder who has not registered is soon shown an approval", in `delays.js`.
