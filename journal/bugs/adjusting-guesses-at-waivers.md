# The page guessed which charges were waived

**Found by** a separately run test of [an earlier fix](adjusting-restored-a-waived-tax.md).

**How it showed.** A buyer's premium or tax had been waived, and an admin then corrected only the price. The charge came back if the tax's rate had been cut to zero meanwhile, or if the lot's first buyer had no premium.
A premium that was reduced, and not waived, always came back.

**Cause.** The page inferred a waiver from the first buyer's charges and today's rates, while the ledger uses the present buyer's terms. Each of two fixes had added a case to that guess.

**Fix.** An adjustment records which charges staff stated, as `premium_stated` and `tax_stated`. The dialog fills those in, until another paddle is typed. One that states only the tax keeps the premium, and so its mark.
An adjustment from before 0.6.0, or one that a recovery took from the books, has no marks. There the dialog fills in each charge of nothing, where the admin can see and clear it.

The ledger could have kept stated charges by itself, but programs rely on a new price being charged afresh.

**Cost.** Six bytes an adjustment.

**Tests.** "it does so after the tax's rate was cut" and the next, in `clients/web/e2e/confirmations.js`.
