# A vouch that asked for a re-offer seemed finished

**Found by** a separately run test of the operator's tools.

**How it showed.** The vouch printed its request for `--reoffer`, then told the operator to resume the sales and exited with 0, while that sale's charges still waited.

**Cause.** The request is one of the shard's remarks on bookings, which the command only printed.

**Fix.** After giving all bookings, the vouch says that it is not finished, and exits with 1.

**What is left.** The vouch that answers does not print which lot it withdrew.

**Test.** `DrainAndVouchTest.aVouchNamesTheSalesWhoseChargesWait`.

**Later.** In 0.5.0 the decision passed to staff, and the option went. The vouch prints the [held charges](../held-charges.md).
