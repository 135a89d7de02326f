# A client on the gateway's private network can choose its rate key

**Found by** reading. **Still open.**

**How it shows.** A client with no token sends another `X-Forwarded-For` with each request, and is never refused with 429. Only a peer with a
loopback or private address can. Bids and all else that needs a token are counted by person, and are not affected.

**Cause.** The gateway [cannot tell such a client from a balancer](../request-rates.md): both send requests for many addresses on one connection.

**Why it is not fixed.** Only the operator knows which peers are balancers. An option that names them, with none trusted by default, would put all
visitors behind today's balancers under one allowance at the upgrade. A cap on each peer's total would do the same to them.

**Test.** `testing/known-issues/forwarded_address_forged.py`.
