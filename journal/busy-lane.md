# A lane at the edge of its capacity

**Problem.** In [the outside check](independent-check.md), one two-core gateway was left with every client: about 11,000 requests a second,
2,000 watchers and 3,000 reconnections. Watchers took up to 8.8 s to be current, against 5. In the outage that followed, an error took 3,012 ms.

**The wrong guess** was a regression, from the sweep's larger share or the longer hold in an outage. The machine's counters showed a lane
that got 0.6 of a core and needed nearly all of it before the reconnections came.

[experiments/busy-lane](../experiments/busy-lane) gives a gateway a share of one core, and plays that minute. With 66%, the old build missed just as
it had on separate machines: 5.8 s and 3,003 ms. A request for `/healthz` every 50 ms timed the lane's turns, which were 200 to 800 ms long.
The machine's other cores were busy throughout, and each figure below is one run.

## Why a little overload costs seconds

A turn reads every socket that is ready, so its length is the backlog. A newcomer needs about six turns: to be accepted, to shake hands, to
watch, to have its confirmation sent and read, and to be written. Above 350 ms, bidders also ping, and then send copies on new connections.
That is more load, so a tenth of capacity decides between a backlog that clears in 2 s and one that lasts.

The profile was flat: 45% in compiled Java, 35% in the kernel, and 10 to 16% in the collector. A request allocates about 6 KB.

## Options

| Option | Share | Turn 2 s and 6 s after the death, ms | Storm's watchers current | Slowest error | Collecting, in 45 s |
|---|---|---|---|---|---|
| Before | 66% | 343, 42 | 5.8 s | 3,869 ms | 2.4 s |
| Before, again | 66% | 403, 54 | 6.1 s | 4,876 ms | |
| Answers get a fifth of the lane, and gather into fewer writes | 66% | 346, 346 | 5.8 s | 5,383 ms | |
| The Serial collector | 66% | 344, 356 | 6.1 s | 4,941 ms | 2.4 s |
| Serial, with a young generation of 64 MB in place of 16 | 66% | 201, 26 | Under 5 s | 2,964 ms | 0.9 s |
| G1 with 64 MB | 66% | 136, 6 | Under 5 s | 2,800 ms | 0.7 s |
| That, with first states ahead of the sweep | 61% | 320, 63 | 4.6 s | 3,210 ms | 0.9 s |
| And at most 128 sockets a turn | 61% | 722, 937 | 8.2 s | 4,866 ms | 1.0 s |
| And both of those, with answers sliced | 61% | 641, 885 | 6.1 s | 4,002 ms | 1.0 s |
| Chosen, but for the error's deadline (2,700 ms less three turns) | 61% | 307, 49; 513, 348 | 4.7 s; 6.4 s | 2,983; 2,921 ms | 0.8; 1.0 s |
| **Chosen** | 66% | 147, 28; 22, 32; 231, 4 | 3.7; 3.0; 3.9 s | 2,592; 2,570; 2,614 ms | 0.7; 0.8; 0.6 s |

The second and third rows also slowed the restarted gateway, and had smaller packets.

Both scheduling ideas lost. Slicing the answers was meant to keep turns short, but a late answer makes its bidder ping, and the pong costs
the write that was saved. Short turns were meant to get the ledgers' replies read sooner, but a socket's messages then shared fewer reads and writes.
Long turns are what gives an overloaded lane its extra capacity.

The collector's size mattered and its kind did not. With 16 MB it ran four times a second, and each pause copied the bids in flight.

**The optimising compiler** would give the most. Five gateways shared one load, 4,000 requests a second each, on a core each:

| Compiler | Lane's user time for each request, µs, in the first 10 s and the sixth | Compiling, s |
|---|---|---|
| **Quick alone** | 50, 72 | 0 |
| Both | 71, 32 | 14 |
| Both, with no profiles | 43, 58 | 2.6 |
| Quick, with the counters that the last needs | 70, 93 | 0 |
| Quick, with full profiles | 113, 153 | 0 |

The host slowed during that minute, so compare down a column. A small gateway cannot spare 14 s of CPU, or run profiled code, in
[its first storm](fan-out.md#the-compiler-and-the-rehearsal), and the JVM cannot change its mind later. So small gateways stay as they were.

## What was chosen

- A young generation of 64 MB.
- A first state goes ahead of the sweep. The pacer sees pongs once a turn, so it let out about 250 states in each. A crowd of 1,024 or more,
  as after an outage, is still paced.
- A link sends what it has every 10 ms of a long turn. Before, a turn's bids left at its end, and their replies just missed the next turn.
- A bid with no owner is held for 2 s, or 2.5 s less three turns if that is shorter. The deadline had begun only when the bid was read.
- A link's keep-alive goes by the clock. It had gone by ticks, which a long turn drops, and one ledger closed a busy gateway's link as silent.
- The warm-up waits for four turns of a real lane between rounds. A restarted gateway on one core had given errors while it rehearsed beside 1,100 newcomers.

The last five were timed together, so this does not say what each is worth.

The larger young generation could have cost the storm, by a longer pause or sockets that lie scattered. Alternately on one core with 12,500 watchers, on a day
when the host was about half as fast as usual, it made no difference that three runs can show:

| Young generation | Bid-to-screen p99, ms | Receipt p99, ms | Resident, MB |
|---|---|---|---|
| 16 MB | 218, 230, 214 | 34, 6, 9 | 172 |
| 64 MB | 264, 217, 180 | 17, 15, 6 | 216 |

## What remains

- With 61% of a core, one run in two still missed the 5 s. So did a fourth run with 66%, whose heap had not been touched
  in advance as the others' was: 34 watchers took up to 5.9 s. The runs above used `-XX:+AlwaysPreTouch`, to stand for a gateway that has been up for minutes. No design here serves a lane's watchers promptly when its bids need more than it has.
- `gavel load` pings for each waiting bid every 350 ms, so the first seconds of an outage are its heaviest. It was left so, as the harder test.
- Clients do not move back to a gateway that has returned.
