# After a restore, the winners of booked lots could not bid in an open sale

**Found by** a separately run test of the operator's tools.

**How it showed.** Of two people who first bid after the backup, the loser could bid again and the winner got `not_approved`.

**Cause.** A recovered buyer was always enrolled as pending.

**Fix.** Where registration is open they are approved, as their first bid had made them.

**Cost.** A buyer whom staff had declined after the backup must be declined again, like any other.

**Tests.** `LostHistoryTest.afterAVouchNothingClosesUntilTheBooksHaveBeenRead` ends with the winner's bid.
