# The Adjust dialog charged a waived tax again

**Found by** a separately run test of the staff pages.

**How it showed.** A buyer's premium and tax were both waived on a lot whose hammer price is taxed. An admin then corrected only the price. The premium stayed at nothing, but the tax was booked.

**Cause.** The dialog fills in 0 for a charge that was waived. It took a tax of nothing for a waiver only beside a premium, as if nothing else could be taxed.

**Fix.** It is a waiver also if the lot's tax code taxes the hammer price. **Cost:** none.

**Test.** "a second adjustment keeps a waived tax on the hammer, with no premium to tax", in `clients/web/e2e/confirmations.js`.
