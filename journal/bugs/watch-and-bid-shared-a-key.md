# A change to a watch list and a bid could share a key

**Found by** a separately run test of the rules.

**How it showed.** Both were carried out, in either order, where the second should have been `key_reused`.

**Cause.** Their keys are in two tables. [A registration's key](bid-and-registration-shared-a-key.md) joins the index of a bidder's keys, but a watch's does not,
since the index must hold exactly as many keys as count against the bidder's cap.

**Fix.** In format 5 a watch looks among the bids' keys. A bid looks for a watch's row, if its bidder has ever changed their list in the sale.

**Cost.** One look-up in the store for each new bid of such a bidder. Other bids still read nothing.

**Not chosen.** Indexing watches' keys would spare that look-up, but would miss those from before the upgrade.

**Test.** `WatchKeyTest`.
