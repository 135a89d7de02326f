# Pages that forgot what came before

A separately run test used the pages of 0.4.0 as bidders and staff would, and got seven wrong or missing answers. We reproduced each in
Chromium against real processes. Most have one cause: the page treated a visit, a lot or a gateway's address as the whole world, while
the person carried on across its edge. Only the chosen options were built; the others failed on paper. No cost in speed was measured.

## An outbid was lost between visits

The page took all that happened before it loaded as seen. So a reload, a closed tab or a new sign-in swallowed an outbid. An expired
sign-in was mentioned only in the lot's panel, which a phone scrolls away, and not at all if it expired while the page was closed.

| Option | Fault |
|---|---|
| Announce every outbid at every load | It repeats dismissed notices, which teaches people to ignore them |
| Save the unread notices | It misses what happens while the page is closed |
| Keep read marks in the ledger | Each dismissal becomes a replicated write, during the storm |
| **Save what the bidder has seen, and compare the ledger's list with it** | Another device announces the same outbids and wins once more |

The mark for an outbid includes the bid's amount, so being outbid on a further bid is news with no special case. Refusals and changes of
charges cannot be worked out from the list, so they are saved until read. A loss by someone who was already outbid is silent, and
must leave no mark, or it would erase an unread outbid. The expiry is now a notice too.

The Java client keeps nothing between runs and has no notion of reading. Within a run it already reports a lead lost behind an expired token.

## A timed sale led back to lot 1

"Follow the sale, now at lot 56" only removed the lot from the address. In a live sale that follows the block; in a timed one it fell
back to the lot that was current at page load. It now names its lot. The page watches a timed sale's current lot only while its panel shows a closed one,
since watching it always would add every visitor to the busiest lot's crowd.

Closed lots stayed under Open so that none would move under a finger, until all 48 were closed. They now go once the list has been
untouched for 5 s. Reading the list again at each close would have sent a whole crowd to the owner, so the page refills from the
entries that it has, and the stream says which of those closed unwatched. A screenful that is wholly closed goes at once. Remaining
cards stay in the page, or each refill would take the keyboard's focus.

## "1", the next lot, "400"

The box for a maximum was emptied when the lot changed, so the rest of 1400 was offered as 400 on the next lot. Keeping the text
would offer 1400 there. Holding the panel on the old lot would hide the new one, which may last 15 s. Taking the focus away would
close a phone's keyboard with no word of why. So, as on the console, an amount belongs to the lot on which it was begun, and is refused on any other.

## The last lot was never sold

N confirms a hammer only as part of opening the next lot. After the last it said "No lots are left to offer", which reads as success.
It now confirms. Confirming by a timer would have taken away the clerk's chance to reopen.

An invoice now says, on paper too, how many lots had not closed, and names a hammered one. We first meant to add that count to the ledger's
answer. But later pages of invoices are as of the first page's moment, and the count is not, so a lot that closed between pages would have
been missing from both. The page reads the count first, which can only warn too much. It costs one or two small reads.

## "alice " and "alice"

Imports trim their cells, but the form did not, and HTML hides the space. The form now trims. From format 4 the ledger also refuses
staff a new id that is a registered one with spaces around it. Trimming in the gateway would have put stored bidders with such ids out of
reach, and would merge people whom an identity provider tells apart. "alice" may still be added beside a stored "alice ": bidders cannot be
deleted, so refusing that would lock out the real one for good.

## Signing out reached one address

Tokens are saved by sale, so a second person's sign-in left the first's in other sales. A new sign-in now asks whose each saved
token is, and removes those of the house's other bidders. One that cannot be checked is removed too.

A browser also keeps a store for each gateway's address.

| Option | Fault |
|---|---|
| Revoke the bidder's tokens | It signs out their other devices, whose links worked once, and lets any bidder grow a list that is never trimmed |
| Redirect through each gateway | A dead one strands the person on an error page |
| A cookie | It spans ports, but spans host names only with a configured domain |
| **A hidden frame from each gateway clears its own store** | Browsers give a frame from another domain a separate store, so gateways must share one, as `a.example.com` and `b.example.com` do |

Only gateways may frame that page. The page names each gateway that has not answered, and keeps trying. A sign-in calls on other
gateways only if it found another person's token, or every arrival would load a page from every gateway. Behind a balancer there is one
address, and no frame. This was tested only in Chromium, with gateways on two ports of one host.

## P for Pause

A pass closes the lot, and a close is final, so taking it back would break a promise. Moving Pause to P would surprise clerks who know the
keys. P now asks, and says which key pauses. Enter confirms; a second P does not, since that is what someone presses to resume. The
pass names the lot's version from when P was pressed, so a bid that arrives during the question has it refused.

**Tests.** In `clients/web`: `test/standings.test.js`, and `absences.js`, `identities.js`, `invoices.js` and `keys.js` under `e2e`. In Java:
`BiddersTest` and `SurfaceApiTest`.
