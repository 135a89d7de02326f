# Who is a client, for a rate limit

**Problem.** A stream had an allowance, but one HTTP client could fill a lane. The bucket was already written, so the
decision was what to key it by. Only the last option was built.

| Key | Why, or why not |
|---|---|
| The connection, as for anonymous streams | HTTP connections are cheap, and a new one would bring a new burst |
| The address | A saleroom shares one, so a stranger on its Wi-Fi could get its bidders refused |
| The token's text | A client can hold many tokens, and invent any number of bad ones |
| **Whom a verified token names, and otherwise the address** | Chosen |

Behind a balancer every address is the balancer's. Believing `X-Forwarded-For` from anyone would let a client choose its key.
Any loopback or private peer was believed at first, since an option would be forgotten. But [those can be clients too](bugs/forwarded-address-forged.md), so the operator now names the balancer.

Each lane keeps its own 8,192 most recent clients, so there is no lock and no sweep. A flood is always recent, and
forgetting anyone else only renews their burst. A client spread over N lanes gets N times the rate.

A stream over its rate is simply not read. HTTP is refused instead, since a balancer may carry other clients' requests
on the same connection. A refusal costs the client nothing, so a flood still gets its rate, and recovers when it stops.

**Measured,** on three busy shared cores, with `wrk` over TLS against one lane:

- An anonymous flood sent 193,800 requests in 6.1 s and had 40,368 answered, against 40,500 from the rate and the burst.
  During a second flood, a request with a token from the same address was served.
- With 20 bidders sending about 8,000 bids a second in all, the limiter was 2.5% of the lane's CPU samples. That
  includes looking the token up, which the route then does again. Bids on the stream do not pass through it.

**What it does not do.** A refusal is nearly as dear as a small answer, so the limit spares the ledgers and the workers,
but not the lane's own socket work. Tokens are verified before the limit applies, and handshakes are bounded only by
the number of connections.
