# The page guesses which charges were waived

**Open. Found by** a separately run test of [an earlier fix](adjusting-restored-a-waived-tax.md).

**How it shows.** A buyer's premium or tax has been waived, and an admin then corrects only the price. The charge comes back if the tax's rate was cut to zero meanwhile, or if the lot's first buyer had no premium. The dialog's boxes are empty, which it says means the buyer's terms.

**Cause.** The page infers a waiver from the first buyer's charges and today's rates, while the ledger uses the present buyer's terms.

**Not yet tried.** Each fix so far has added a case to the guess. Keeping every zero would be wrong for a premium whose lowest band is free. An adjustment should record which amounts were given by hand.

**Test.** "it does so after the tax's rate was cut", in `clients/web/e2e/confirmations.js`, is expected to fail.
