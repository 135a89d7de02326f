# Timing each change: an attempt that gave no figures

Many changes for [a crowd's return](bringing-the-room-back.md) also lie on a bid's path. One attempt was made to time each of them on a machine that ran nothing else. **It gave no figures, so it shows neither a gain nor a cost for any commit.**

## Method

There were 26 builds: `eb83305c`, and 25 later commits on the path, up to `ee7fcd69`. Each build held everything before it, so the commits in between, which are off the path, would have been counted with the next.

Each was to run `bench/storm hot-lot --watchers 12500 --bids 3000` with TLS, one broadcaster, one gateway and the load tool of `ee7fcd69`. Three storms ran at a time, on ten cores each of a 32-core AMD EPYC. There were three rounds, and a build changed cores in each. The figures were to be the 99th percentiles of bid to screen, of receipts and of closes' lateness, and the count of violations.

## What happened

Building took 516 s. Every round was then stopped at its limit of 600 s. The script printed its results only at a round's end, so those of any storms that had finished were lost.

| Round | CPU time | Time that the cores waited for their host |
|---|---|---|
| 1 | 6,866 s | 439 s |
| 2 | 6,345 s | 1,229 s |
| 3 | 8,269 s | 3,440 s |

Nine storms in a row left 67 s for each, its cluster's start and its audit included, while each was allowed 120 s. Whether they were only slower than that, or hung, is not known. The waits for the host also grew from round to round, so small differences would have been hard to trust.

## For another attempt

- Time one storm on that machine first, and size the rounds from it.
- Print each storm's line as it ends.
- Compare the first and last builds first, and bisect only if they differ by more than the spread between runs.

## The cause

`bench/storm` turns some of `gavel up`'s gateways into broadcasters, and drops the options that those lack. Gateways had just gained `--archive`, for photographs, so each broadcaster refused to start and the script waited a minute for it. That spoiled every later build of the series, and is mended.

## All the changes together

With the script mended, the two builds took turns on a 32-core machine that ran nothing else, each with its own load tool.

    GAVEL_CORES=4 PIN=gateways GATEWAYS=1 BROADCASTERS=2 bench/storm hot-lot --watchers 25000 --bids 1667

| p99, ms | `eb83305c` | `3197c3c4` |
|---|---|---|
| Bid to screen | 169, 179, 155 | 159, 143, 160 |
| Receipts | 15.6, 15.7, 15.9 | 11.0, 10.0, 12.4 |
| Closes | 14.8, 10.8, 10.3 | 9.5, 7.8, 10.0 |

Receipts gained. The screens' ranges overlap, so no gain is shown there. No single commit has been timed.
