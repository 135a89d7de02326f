# The rostrum refused a bidder whom the house had approved

**Found by** a separately run test of the auction rules, on real processes. A review found the same gap in a dry run.

**How it showed.** If she had registered before the house approved her, her floor bid and the hammer got `not_approved`. A dry run of clients' bids passed a row over her limit, which the real file refused.

**Cause.** The house's approval was not part of the check. Each path had to admit the bidder first, and the rostrum, a corrected paddle and the dry run did not.

**Fix.** From format 5 `Eligibility.check` counts the house's approval itself, so every path agrees, whether or not it has admitted the bidder yet.

**Tests.** `HouseApprovalTest`.
