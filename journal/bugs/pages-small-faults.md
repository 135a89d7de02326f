# Small faults of the pages

**Found by** a separately run test of the pages, in Chromium. The tests are in `clients/web/e2e/details.js`, unless the table names another.

| How it showed | Cause | Fix |
|---|---|---|
| A tap that was on its way as a lot closed fell on a link or another lot | What lay below moved up into the button's place | That place takes no tap for 400 ms |
| At 1280 by 800 a refusal covered the console's Pause | Warnings stuck to the foot of the screen, over the buttons | On a laptop they lie over the side column. A narrow screen has no such room, and still logs a covered tap |
| A dropped bid was logged as "Floor bid. Not done" | The boxes were emptied unread | The log has its lot and what was typed |
| The focus fell to the body after signing in, registering and accepting | The form that held it went | The lot's title takes it |
| A dialog offered "Cancel" and "Cancel the maximum" | Every dialog had a Cancel | One whose action is to cancel has "Go back" |
| Refusals said "no quorum" and "1400000.00 GBP", and advised on leaving less when the amount was the same | They are worded for programs | The page rewords them, but never inside quotation marks (`plain-words.test.js`) |
| A buyer showed as `platform:mart:paddle:5017` | They have no name | The console, results and invoices say "mart paddle 5017" |
| One sale's invoices had their charges in different orders | Columns came as each buyer's lots first bore them | They follow the sale's terms |
| Add lot let lot 20 close before lot 1 with no word | It is allowed, and nothing looked | It takes a second press |
| "L.S. Lowry" did not find "L. S. Lowry" | "l.s." was one word | An initial ends a typed word (`FilterTest`) |

**Cost.** Adding a timed lot takes one more read. Its end is compared only with that of the first open lot.

## Left

| Fault | Why |
|---|---|
| A lone key in the first instant of the console's reload is lost with no notice | No script is running to hear it. Keys that follow it are dropped, and the clerk is told |
| Notices can lie over an invoice on a phone | They can be dismissed, and the page scrolls past them. Hiding them there would hide a lost lead |
| Shortening retention shows no count of the sales that will go | No route says when a sale finished, so a count needs a new one. Nothing is deleted for a day |
| Ten late lots do not fit between two that close 30 s apart | Not tried. The import is refused, and their times can be given |
