# Errands: input that holds no close

**Problem.** Input that a lane has not decoded may hold a bid, so closes wait for it. [Binding connections to houses](backlogs-by-house.md) left floods of registrations making another house's closes 1.5 to 2.5 s late.
Once only declared streams could be bound, every HTTP backlog held every close, and it was 2.9 to 4.4 s.

**Decision.** Do not learn the house. Learn that there is no bid. A lane that is behind decrypts a request and glances at it. If it is one `GET` or one registration, with nothing behind it, it waits in a line for which no close waits (`Errand`).
The token, the JSON and the route, which are most of the cost, come later. Anything further on that connection ends the wait, so promise 7 gains no exception.

| Option | Verdict |
|---|---|
| Read the token early, to learn the house | It is a sixth of the cost by itself, and the next request may be another house's |
| Glance before TLS, where input already waits | It would help only the benchmark, which has no TLS |
| Parse the head, to know where the request ends | Not needed. A second request must have an empty line of its own |
| Put `OPTIONS` aside too | No. A bid's copy waits for its preflight |
