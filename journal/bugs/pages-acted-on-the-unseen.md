# Bidders and clerks acted on what they had not seen

**Found by** a separately run test of the pages, in Chromium. [The design](../acting-on-what-was-seen.md) has the reasons. The tests are in `clients/web/e2e/haste.js`, unless another is named.

| How it showed | Cause | Fix |
|---|---|---|
| The ledger took a bid from a page that had not heard of a saleroom notice | A notice was no part of what a bid's edition guards | From format 7 it is. `ConsentTest` |
| On a phone, one tap bid past a notice that was off the screen | The page asked only in the first 400 ms | A tap opens the confirmation while the notice is out of sight, until a bid has been confirmed under it |
| The confirmation kept an old notice, or none | That line was built once | It is drawn with the sum, beside the button |
| A double tap accepted the conditions | Only bids were an `Offer` | The conditions are one too |
| Keys just after N sold at a price that had shown for 105 ms | The clerk's own opening counted as expected, whatever the book did | It does only if it leaves the price that was on the screen, or none |
| N opened a lot that had become the next 150 ms before | Only the lot on the block was remembered | `NextLots` remembers the list in the same way |
| After a lot was put back, a reloaded screen named another next lot | Each screen remembered the lot before | It is worked out from the lots' states. `running-order.test.js` |
| After a hammer, X renamed a losing bid | It chose the clerk's last bid | It chooses no losing bid once the hammer has fallen |

**Cost.** A bid on its way when a notice is added, changed or removed is refused. After opening a lot that has bids, a clerk must look for 0.4 s, or type the amount.

**Left as it is.** Under a running order, a lot that was put back is again the first that is left. The list shows it, and N now waits until that has been seen.
