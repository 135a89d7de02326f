# W withdrew a lot that had been hammered again, and Z gave the wrong reason

**Found by** a separately run test of the console.

| How it showed | Cause | Fix |
|---|---|---|
| While W's dialog was open on a hammered lot, a colleague reopened it and hammered it to another paddle. The dialog spoke only of more bids, and a second Enter withdrew the lot | A correction looked for a new status, and the status was the same | A hammered lot with another price, count of bids or leader stops every correction, which names the new buyer |
| An internet bid came straight after the clerk's own. Z was refused with "An earlier command had yet to be answered", though none was waiting | Z acts on the lot as the clerk had time to see it, which was from before their own bid | It says that the lot changed just before |

**Cost.** None.

**Tests.** "W does not withdraw a lot that was hammered again while it asked" and the one before it, in `clients/web/e2e/unseen.js`.
