# "N/A" for no consignor made ordinary bidders sellers

**Found by** a separately run test of imports.

**How it showed.** A catalogue and a list of bidders both had `N/A`, `-`, `0` or `None` under Consignor. Bids on those lots got `own_lot`, and a lot with a good bid was passed.
With `Yes` and `No` in that column, a real seller could bid on their own lot.

**Cause.** Any text in a bidder's Consignor cell was taken as their code, in place of their id.

**Fix.** There `N/A`, `none`, `null` and dashes count as empty, and what may be a yes or no is refused. A catalogue is read as before, or importing it again would change closed lots.

**Cost.** A real code such as `Y` or `0` must be given in a request. A placeholder that an earlier import saved stays until staff remove it. Other wordings, such as `Unknown`, are still codes.

**Tests.** `BidderListTest.aPlaceholderNamesNoConsignor` and `aConsignorThatMayBeAYesOrNoIsRefused`.

A later test added `n.a.`, `nil`, `Not applicable` and `?`. 0.7.0 refuses `TBC`, `Unknown` and their like in both kinds of file. An apostrophe keeps one that is a real code.
