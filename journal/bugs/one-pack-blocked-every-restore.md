# One damaged pack blocked every restore with bookings

**Found by** a separately run test.

**How it showed.** The refusal named no sale, and advised `--until`, which had been given.

**Cause.** Loading the packs failed for any that was missing, and no option accepted that.

**Fix.** The refusal names the sales. `--accept-gaps` leaves their bookings out of the plan, so that every node loads the same.

**Cost.** If such a sale is mended later, its later adjustments need `gavel vouch --bookings`, as the command says.

**Test.** `testing/recovery-drills/cold_store.py`.
