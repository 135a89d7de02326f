# A leading bidder could read the secret reserve

**Found by** a separately run test of the auction rules, on real processes.

**How it showed.** The leader sent exact bids with `Max-Total: 1`, so that none could be placed. They got `already_leading` under the reserve and `charges_changed` from it upwards. Twenty-five gave it to the penny.

**Cause.** The one check that consults the reserve was followed by another that the sender can make fail.

**Fix.** From format 5 a leader's charges are checked first, so a bid that gets as far as the reserve is placed if it meets it. No other refusal of a bidder depends on a reserve or a rival's maximum. The override and the dry run of clients' bids do, but need a clerk, who may read both.

**Tests.** `SecretReserveTest`.
