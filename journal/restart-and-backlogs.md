# Restarts and backlogs of closes

**Problem.** On a busy machine the first receipt came 6.2 s after a restart with 2 million timers, 20,000 lots
took 2.6 s to close, other sales' closes were seen 300 ms late during a storm, and some 503s took over 3 s.

## Where a restart goes

Not to the timers. In one slow restart, on a machine at a load of 80, the ledgers were listening at 45.7 to 46.1 s
past the minute and the first shard had an owner at 47.7 s. Shards then changed hands until 50.6 s, while each node
applied its log again and rehearsed beside it. The rehearsals ended 13 to 19 s after the start.

Before it listens, a ledger's profile is flat class loading: about a fifth each for the command line's parser,
unpacking RocksDB's library, and Netty with the logger.

| Option | Result |
|---|---|
| Rehearse after a restart only in a lull, and not at all if 20 s of real traffic came first | Kept |
| Unpack RocksDB, and load TLS for a node beyond loopback, on other threads | Kept, and not timed apart |
| [Announce large entries](large-entries.md), those applied again included | Kept |
| An AOT cache | Not kept then; see below, and [warm-up.md](warm-up.md) |
| Load other libraries' classes in parallel too | Not tried: class initialisers that refer to each other can deadlock |

I expected the AOT cache to be the largest gain. With one trained on a start alone, two runs each at a load of 85:

| Until it listens | Without | With |
|---|---|---|
| Ledger, CPU | 2.06, 2.12 s | 1.85, 1.77 s |
| Ledger, time | 2.4, 2.7 s | 2.2, 1.9 s |
| Gateway, CPU | 2.84, 2.79 s | 2.19, 2.04 s |
| Gateway, time | 3.4, 3.7 s | 2.2, 1.9 s |

That is worth having, but each cache took over 10 s to make, is 35 to 50 MB, and fits only the JDK build that made
it, so a release cannot carry one. It was not timed on a whole restart. It is the next thing to try.

## Closes

The owner kept one batch of 200 closes in flight, and so sat idle for a commit a hundred times. It now keeps two
during a backlog. I expected that to halve the time; it took off a fifth. What remains is flat: a read and six
writes a lot, its update to watchers, and its settlement, all on one loop and the quick compiler.

In a later profile, settling took about 11% of that loop and closing 17%, so settlements were
held for the first second of a backlog. The last close was then seen
after 1.33, 1.26 and 1.45 s, against 1.43, 1.53 and 1.34 s, and all were settled after 4.4, 4.5 and 2.9 s, against 3.5, 2.8
and 2.4 s. The third of each had the optimising compiler, and the host was short of CPU in some. That is no clear gain and a
likely loss, so it was undone. Since the compiler made no difference either, the limit may not be that loop at all.
[A later trial](mass-close.md) found a gain, and it is now in.

`Timers.closeDue` showed in a storm's profile, but it was not why other sales' closes were late. In one storm
the latest close was stamped after 51 ms and seen after 163 ms, which is about a lap of the gateway's sweep later.
A close now goes ahead of the sweep if 32 or fewer on that lane watch the lot. It happens once a lot, so the hot
lot pays little for it.

## The 3 s for a 503

The router's patience starts when a lane reads the bid, so it cannot count the time in a socket's buffer. It went
from 2.7 to 2.3 s, which is still above the 2 s allowed for a takeover. A lane that is starved for longer than the
other 0.7 s still misses.

## Live bids during the backlog

`--fault restart` now times the bids that are sent between the first receipt and the close of the last overdue lot. They
are not fast. These runs had 2 million timers and about 9,500 overdue lots, with all six processes and the load tool on six
cores of a busy machine, so they are rough. None had a violation or an unanswered bid.

    gavel load steady --fault restart --timers 2000000 --watchers 200 --bids 12000 --seconds 12

| At commit f29134f | First receipt | Backlog lasted a further | Receipt p50 | Receipt p99 |
|---|---|---|---|---|
| 200 closes an entry, as it is | 3.8, 4.5, 3.1 s | 2.4, 1.6, 2.5 s | 102, 308, 243 ms | 1,071, 690, 1,072 ms |
| 50 closes an entry | 4.1, 4.9 s | 3.5, 4.4 s | 86, 882 ms | 943, 2,028 ms |
| No backlog (`--closing 2`); bids of the first 2.5 s | 4.0, 4.0 s | | 160, 27 ms | 626, 415 ms |

I expected bids to be waiting behind batches of closes, but smaller batches only made the backlog last longer. About half
of the p99 is there with no backlog at all: cold JVMs meet the retries of every bid that the outage held up. Without a
backlog the p99 is under 15 ms a second later; with one it stays in the hundreds for about two seconds. This has not been
profiled or fixed, nor measured on a machine with cores to spare.

## Measured

The `baseline` tag and commit 7d17ef5, alternately, on a 32-core EPYC VM. The second also has other work, such as
applying a backlog in slices. Four clusters ran at once, each pinned with its load tool to its own cores and all on
one disk, so these are upper bounds. The host was itself short of CPU in the first run of each. No run had a violation.

| | `baseline` | 7d17ef5 |
|---|---|---|
| First receipt, 2 million timers, 10 cores | 7.0, 8.3, 6.2 s | 5.5, 3.9, 3.7 s |
| First receipt, 2,000 timers, 10 cores | 6.8, 5.3, 4.8 s | 5.3, 3.4, 3.2 s |
| Slowest error, 2 million timers | 3.23, 3.02, 3.05 s | 3.03, 2.50 s, none |
| A ledger's peak memory, 2 million timers | 658, 766, 686 MB | 605, 715, 590 MB |
| 20,000 lots closed, 8 cores | 3.3, 2.8, 2.7 s | 2.3, 2.1, 2.1 s |
| 20,000 lots settled | 11.5, 9.0, 9.1 s | 7.6, 6.1, 6.1 s |

    GATEWAYS=2 bench/storm hot-lot --fault restart --timers 2000000
    GATEWAYS=2 bench/storm mass-close

The cluster with 2 million timers was filled once and kept between runs.

With all 32 cores and nothing else running, at commit 4956760, the first receipt took 2.4, 2.7 and 2.8 s with 2 million
timers, and 3.7 and 2.3 s with 2,000. The 20,000 lots closed in 1.4, 1.4 and 1.2 s, and were settled in 2.8, 2.4 and
2.2 s. The goals of 2 s for the first receipt and 0.5 s for the closes are not met.
