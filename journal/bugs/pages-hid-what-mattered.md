# Pages hid the news that mattered, or stuck after a refusal

**Found by** a separately run test of the pages, in Chromium. The tests are in `clients/web/e2e/haste.js`.

| How it showed | Cause | Fix |
|---|---|---|
| On a phone, "saved" was the only notice in sight for 4.7 s after the bid was struck | A void lot ranked as closed, below any answer | A lot ranks by its last offering, and an answer that later news has overtaken comes last |
| With a long title, a message covered "Sold" on the room display | It was pinned to the foot of the screen | It lies over the picture |
| With a long title, the auctioneer's screen lost its ask on a laptop | The title took three lines | It takes one |
| Edit entry was refused after any save of a colleague's, again after reopening, and with the reason out of sight | It named the revision at which the view was drawn, and did not draw it again | It is refused only if one of its own fields or the title has changed, as other forms are. Every form scrolls its error into view |
| Conditions stuck likewise | The form kept its old version | It shows the colleague's text, and a second save replaces that |

**Cost.** A message hides part of the photograph. An edit takes two more reads.
