# A vouch failed because of another house

**Found by** a separately run test of held houses.

**How it showed.** Two houses were held, and one's receiver was down. A vouch with the other's export released it, waited 30 s and failed.

**Cause.** The command knew only one end, at which nobody is held.

**Fix.** It also succeeds once it has released some house and each of the rest has an obstacle of its own. It names those. A vouch that releases nobody still fails.

**Test.** `HouseRecoveryIT.aVouchThatReleasesOneHouseSucceedsThoughAnothersReceiverIsDown`.
