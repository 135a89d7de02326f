# A gateway with a wrong clock refused a provider's good tokens

**Found by** a separately run test of the clients.

**How it showed.** A gateway that was ten minutes out took Gavel's own five-minute token, but gave a provider's fresh one 401. Clients take that as final.

**Cause.** [The correction](gateway-clock-refused-tokens.md) did not reach Nimbus, which checks `exp` and `nbf` by the machine's clock.

**Fix.** Its verifier is given the corrected clock. **Cost:** none.

**Test.** `TokensTest.aProvidersTokenGoesByTheCorrectedClock`.
