# The Adjust dialog dropped a waiver, or could not end one

**Found by** a separately run test of the pages.

| How it showed | Cause | Fix |
|---|---|---|
| An admin corrected a price and typed the buyer's own paddle. A waived premium was charged again | Any paddle emptied the boxes | Only another paddle does |
| An admin emptied a waived premium, and it stayed waived. With the tax emptied too, the adjustment was refused | Given neither a buyer nor a price, the ledger keeps the premium | When a stated charge is emptied, the dialog sends the present price |
| After that first fix, a waiver went to whoever had since been given the buyer's old paddle | "Another" was judged by the paddle in the settlement. So was the warning of a limit | Both ask who holds the paddle now |

**Tests.** "a waiver stays when the buyer's own paddle is typed", "a waiver follows its buyer, and not a paddle that has changed hands" and "a waiver ends when its box is emptied", in `clients/web/e2e/confirmations.js`.
