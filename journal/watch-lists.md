# Where a watch list lives

**Problem.** Following a lot took a binding bid. A watch list must be the same on a bidder's phone and laptop, and must cost nothing when 300,000 pages arrive.

| Option | Verdict |
|---|---|
| Only on the device | It is lost with the device, and the house cannot send reminders. It is kept for visitors who have not signed in |
| A row for each watch, read as a page opens | One more confirmed read for every page of a crowd, though most have no list |
| In the bidder's own record | Nearly every bid rewrites that record |
| **One row for each bidder, whose numbers come with `my/bids`** | Chosen. It alone was built |

A page already reads `my/bids` as it connects, so it sends nothing new, and the script that holds it to the load tool's pages did not change. A count in the bidder's record says whether there
is a row to read. The limit of 500 lots keeps that row and the answer to a few kilobytes. A page that has a list watches one more topic, the sale's current lot, so that it can say when a watched lot's turn has come.

- **Keys are counted apart from bids'.** A house may allow few keys, and a star must never use up the right to bid.
- **Changes go in the lot's history,** not the sale's, where thousands would bury the staff's own. The feed then has them.
- **A change waits in the device's storage** until it is answered. A visitor's list is just changes that have yet to be sent, so signing in needs no second mechanism.

## A watch follows the goods

A lot was first kept by its number, which a struck bid does not change. But a re-offer with `new_lot`, or without `carry_bids`, has a new number, so the star stayed on a void lot and no reminder came.

| Option | Verdict |
|---|---|
| Rewrite each watcher's list | It needs an index of watchers, and time in proportion to them, or steps during which lists are wrong |
| Give every re-offer the old number | Staff choose `new_lot` in order to change it |
| A table of renumberings for each sale | One row grows without bound, and a row for each lot is no fewer reads than the lots. Folders that were already written have neither |
| **Store the first offering, and follow the lots' own links on each read** | Chosen. It alone was built. It also mends the lists that were already saved |

`my/bids` now reads each watched lot, but only in a sale that has a void or a second offer. A change reads only the offerings of its own lot. If a recovery overrules a void, the link goes, and the watch is on the lot that was sold.
An open page joins the same links from the states that it hears, so a re-offer does not make a crowd read its lists again.

## The change that was made last stands

The page sent changes in turn, each under one key, and we took that to order them. It did so only within one visit. After a reload a change had a new key, so the first copy could come after a later change.
Worse, a phone that had missed an answer sent its star again on its next visit, and undid what the bidder had since done on a laptop.

| Option | Verdict |
|---|---|
| Store the key with the change | It stops a second copy, but not a first one that comes late |
| Refuse a change that is based on an old revision | A late copy that comes just before the later change wins. The later one is then refused, and its page cannot tell whether to insist |
| A counter for each device | It cannot order two devices |
| **Date each change by the server's clock, and keep each watch's latest date** | Chosen. It costs a row for each lot that a bidder has ever starred, which the limit on keys bounds |

The page already measures the server's clock. A star that is pressed before it has done so is dated afterwards, from its age, and is not sent until then. So a device's own clock may be wrong by any amount.
Changes on two devices within a round trip of each other may still take either order. A date ahead of the ledger's time is kept as it is, up to a minute. Cutting it to the present would let a late copy outrank the change that followed it.

## Tests

`WatchListApiTest` and `clients/web/e2e/watch-lists.js` have both faults. The rules' twin, the simulator and the checker each hold a list against what its bidder was told. The load tool's `slip` fault checks that one follows a struck lot.
