# Acting on what was seen, and leaving nothing behind

A separately run test of the pages found [eight ways to act on something unseen](bugs/pages-acted-on-the-unseen.md), and [a revoked page that kept everything](bugs/ended-sign-in-stayed-on-the-page.md). The options below were weighed by reading, and none was timed.

## What was seen

The rule was already kept in three places: a bid's edition in the ledger, `Offer` on the bidder's page and `Glances` on the console. Each bug was a fact that had been left out of one of them, so the facts were put in and no new guard was made.

| Choice | Other options |
|---|---|
| A notice shares the title's edition on the lot | A field of its own would allow a more exact refusal, but adds to each lot's record and each bid's check |
| A tap asks while the notice is out of sight | Moving the notice above the button would move the button under a finger. Asking at every tap would slow a live lot for everyone who can see it |
| An opening is expected only if it leaves no new price | Exempting open books was considered, but the list of next lots shows the book's maximum in place of the price, so that is unseen too |
| The next lot after a put back follows the last earlier lot that was offered | Saving it on the device mends a reload, but not a second screen. A lot's state has no time of closing to go by. After going back for a skipped lot and putting it back, that lot is now next |

## When a sign-in ends

| Option | Verdict |
|---|---|
| Each part forgets its own facts | That was the bug. The account, the news, the board, the lists, the invoice and any dialog all hold some, and the console hid four things and missed others |
| Build the page's parts again in place | Each has timers and listeners that would need ending |
| Empty the page and load it again | Chosen. Signing out already did so. It deleted the bidder's "expired" step and the console's special cases |

Deleting a bidder's token at the first 401 would let one badly configured broadcaster cost them a link that works once. So the tab notes the refused token, and the next page does not use it. That page deletes it only if a gateway refuses it too.
Without the note, the tab would load for ever.

A bid that has no answer stays on the device, unshown, since only its key can tell what became of it. The page says that a bid could not be confirmed, and gives no lot or amount.
The JavaScript client's board keeps a bidder's own amounts after `onsignedout`, since an app may renew the token and go on.
