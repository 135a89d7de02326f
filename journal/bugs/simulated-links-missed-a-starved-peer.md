# Simulated links did not hear a starved ledger

**Found by** `OpenStarvationTest.aFailoverStillTakesOverASecond`, which got no receipt in 60 s from ledgers that run for 2 ms in every 402.

**Cause.** The simulator was wrong. A real link counts its silence from the last bytes that it read. A simulated one asks every 500 ms whether the peer is running at that instant.
So it closed links that were carrying heartbeats, every 2.5 s. The test passed for certain only if the receipt beat the first closing, which was chance.

**Wrong guess.** That the work on readiness or on revocations had slowed failovers. The same test on 20 seeds of the world shows no such change:

| Code | Receipt within 2.1 s | None in 60 s | Slowest receipt |
|---|---|---|---|
| 0.7.0 | 9 | 6 | 44.7 s |
| Now | 9 | 4 | 58.7 s |
| Now, with links that hear the peer | 9 | 0 | 3.7 s |

**Fix.** With `SimNetwork.hearsBetweenPauses`, a link's silence starts again when its peer has run. This test turns it on, since it times the product.
The random runs keep the old links, because losing links as well is the harsher fault. The product is unchanged, and the failover still takes over a second.

**Test.** The same one, with the same seed, freezes and assertions.
