# A client on the gateway's private network could choose its rate key

**Found by** reading.

**How it showed.** A client with no token sent another `X-Forwarded-For` with each request, and was never refused with 429. Any peer with a loopback or private address could.

**Cause.** The gateway [cannot tell such a client from a balancer](../request-rates.md), and by default believed both.

**Fix.** Only the addresses in `--balancer` are believed. It had been left because of the cost.

**Cost.** A gateway behind a balancer that it was never given needs the option at the upgrade. Without it, all visitors with no token share one allowance, and a PROXY header is not read.

**Test.** `RequestRatesTest.byDefaultNotEvenAPrivatePeerIsBelieved`, which replaces an expected failure on real processes.
