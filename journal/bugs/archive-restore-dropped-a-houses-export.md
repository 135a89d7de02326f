# A restore from the archive dropped a house's export

**Found by** a separately run test of the operator's tools.

**How it showed.** The bundled books were lost, and the archive lagged. The operator gave `--incomplete-bookings` and a house's whole export. The export was never read, and a lot in it was sold again.

**Cause.** That option waived the comparison with every receiver, though [it covers only the cluster's](incomplete-bookings-released-every-house.md). And houses' exports were read only along with `--bookings`.

**Fix.** It waives the comparison only if each house's books are given up by name too. An export that would not be read is refused, with the advice to give an empty file as `--bookings`.

**Test.** Two refusals in `HouseRecoveryIT.aRestoreFromBeforeAHousesSystemsAsksForTheirBookingsAndChargesNoOtherReceiver`.
