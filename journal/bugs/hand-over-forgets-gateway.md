# A hand-over forgot a gateway that had just died

**Found by.** A separately run test that checked its record of clients' requests against the promises.

**How it showed.** A gateway died with a bid, and the shard was handed over 1.0 to 1.5 s later. No gap was logged, and the
copy got `closed`.

**Cause.** A new owner took its own start for the last gap, though a planned hand-over logs none.

**Fix.** A silent lane is excused only by a gap that is in the shard's state.

**Cost.** None.

**Test.** `FinalEndTest.aHandOverDoesNotExcuseAGatewayThatHasJustDied`.
