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
- **A lot is kept by its number,** so striking a bid need not visit its watchers.
- **Changes go in the lot's history,** not the sale's, where thousands would bury the staff's own. The feed then has them.
- **The page sends changes one at a time,** each under one key until it is answered. Otherwise a `PUT` that had been given up could arrive after the `DELETE` that followed it. A change waits in the device's storage
  meanwhile. A visitor's list is just changes that have yet to be sent, so signing in needs no second mechanism. After a reload a change has a new key, so a copy from before the reload could still come late. That costs a star, and was left.

The rules' twin, the simulator and the checker each hold a list against what its bidder was told. The load tool's `slip` fault checks that one follows a struck lot.
