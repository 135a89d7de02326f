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

## Measured

`bench/neighbours`, without TLS, on a 32-core virtual machine whose host took much of it. The first two columns ran side by side, and changed places. No run had an error or moved an end. Each figure is a run's, for the sale in the flooded shard.

| ms | Without | Errands get 4 ms a turn while other input waits | **And 0.5 ms in a flood's first second** |
|---|---|---|---|
| Registrations: median close | 664, 886, 808 | 144, 173, 128 | 234, 168 |
| Latest close | 3,864, 4,365, 2,893 | 843, 1,741, 879 | 665, 1,073 |
| Receipt p99 at the flooded gateway | 181, 199, 364 | 199, 604, 431 | 279, 415 |
| One bidder's 15,000 connections: latest close | 2,563, 1,496, 2,743 | 834, 651, 831 | 543, 305 |
| Receipt p99 there | 181, 108, 259 | 310, 185, 308 | 157, 186 |

**The aims of 300 ms and 250 ms are still missed.** Beside registrations, what is left is mostly the owner's: closes in another shard took 230 and 402 ms in the last two runs. A new connection's first read still waits 2 to 3 s behind the flood, since its house is unknown.
The flood of accounts made no close over 50 ms late in six runs, so an earlier one of 1,150 ms stays untraced.

## The owner's limit for registrations

With four gateways flooding one sale, a two-core owner registered 6,600 and 6,500 a second, and refused 2,900 and 3,100. **That is a third of the aim of 20,000,** and no more than one lane passes on.
Another house's sale in that shard then had receipts of 2.0 and 1.5 s at p99, and closes of 2.4 and 1.8 s. The owner's queue is in order of arrival, and its credit did not keep that short.

In a profile of a ledger, applying took about 40% of its thread. Two fifths of that was one RocksDB seek: every command but a bid looks for its sale's first timer again. The compilers took three times as much as that thread, over the whole run.
Neither was changed. Leaving the seek out alters what a command stores, so it needs a format.

## Overload

`bench/overload --multiples 10` with streams, on the same host: a gateway of one core decided 172% of its capacity, and three ledgers on one core 114% and 83%, against an aim of 85%. No error took over 1.5 s, and there was no election. The runs over HTTP did not finish in their time.
