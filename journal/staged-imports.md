# Staging an import, and committing it with one record

**Problem.** A list of up to 10,000 rows was [one log entry](large-entries.md), which held every sale on three nodes for
0.2 to 1 s. A longer file was several such entries, so a gateway that died between two left half a catalogue.

Small entries are easy. The hard part is the commit: 200,000 lots need 800,000 writes, and they have to appear at once.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Write lots in place, marked invisible until a flag is set | It writes least. But listing a sale, or finding its next timer, would step over every invisible record, which is the stall again, and anyone may list |
| A second layer of the store, merged into every read once committed | Writes all four records of a lot twice, and a bid on a changed lot has two places to go |
| Stage, commit, and freeze the sale while rows move | Simple, but a list of bidders imported mid-sale would turn away last-second bids |
| **Stage, commit, and fold rows in until they have moved** | Chosen |

## How it works

1. The gateway cuts the list into steps of 200 rows or 64 KB. Each answer names the next step wanted, so a repeat, a
   failover and a restart from the beginning are the same case. The key and a digest of the whole list name the import.
2. Each step checks its rows and writes them under keys that nothing else reads.
3. Until the commit, whatever lots or bidders an entry changes are checked again against their staged rows. So the commit
   has only two things left to compare: the terms, and the earliest end among its lots.
4. The commit changes the phase in the sale's record, and stores the answer under the key.
5. The sale's wake-up among the shard's timers then moves one step's rows in each entry. The same wake-up throws away
   a refused import, a dry run, or one whose sender has been silent for 10 s. The ledger needed no change at all, and a
   new owner carries on by itself.

While rows move, a lot is read with its row folded in, as lost time already was, and a bid first installs the row of its
lot or bidder. Everything else about the sale answers `importing`, which the gateway turns into a delay. That left two
paths to get right, not every list and total.

A JSON list of up to 200 rows remains one ordinary command. Files and dry runs always go in steps, so that
[merging and naming changes](importing-again.md) have one path.

## What it costs

- The sale's lists, staff commands and closes wait while rows move. A pause does too.
- An outage in that time cannot look through timers that are not yet filed. It assumes that a new lot is due as early as
  one could be, so it may give back up to one grace more than it would have, and never less.
- A changed lot whose old end passes during the check refuses the list, even if a bid had extended it.
- A bidder who registers during the check is merged with their row, but the answer's counts are from before.
- A dry run writes and deletes its rows, because that is what finds an id listed twice in different steps.
- It is slower: each row is written once more and deleted, and 10,000 rows take a hundred commits.

`RUNS=1 bench/catalogue` and `experiments/large-import/run`, three times each and alternately, on a 32-core EPYC
machine that ran nothing else. Every figure is from a cluster that had just started. The later commit has other changes too.

| | `fad1142` | `dd71d25` |
|---|---|---|
| Longest gap in another sale's receipts, 10,000 lots in 1 MB | 151, 159, 142 ms | 29, 24, 18 ms |
| The same in 33 MB | 960, 743, 704 ms | 16, 20, 27 ms |
| That sale's receipt p99, 1 MB | 76, 91, 74 ms | 15, 22, 28 ms |
| The same in 33 MB | 909, 715, 656 ms | 17, 28, 17 ms |
| 10,000 lots by `gavel import`, the cluster's first request | 2.06, 1.64, 1.32 s | 2.78, 2.95, 2.58 s |
| 10,000 lots over HTTP, next | 0.80, 0.90, 0.70 s | 1.42, 1.62, 1.48 s |
| 100,000 by `gavel import` | 7.4, 8.7, 7.4 s | 12.7, 12.6, 12.9 s |
| 100,000 over HTTP | 6.2, 7.4, 5.6 s | 10.7, 10.3, 9.2 s |
| The 33 MB request | 2.1, 2.0, 2.1 s | 4.9, 4.8, 4.9 s |

The stall is gone, and an import takes about 1.7 times as long. The first one by command misses the aim of 2 s. I had
guessed at a quarter of a second more. The time of a single entry was not measured, only these gaps.

## Winning some of it back

Four changes, timed together. None alters what an entry means.

- The gateway keeps four steps in flight. After any surprise it waits for them all, and then resumes where the sale says.
  The last step goes alone, so the gateway still knows whether a commit may have been sent.
- Installing a new lot no longer reads its row twice, nor looks for a record that cannot exist.
- A gateway reads a made-up catalogue when it starts, and ordinary cells skip Unicode normalising.
- `gavel import` loads its JSON library while it reads its arguments.

`RUNS=1 bench/catalogue`, alternately, on 10 cores of a shared machine, so the figures are rough:

| | `12eeb1e` | After |
|---|---|---|
| 10,000 lots by `gavel import`, the cluster's first request | 3.40, 3.03, 2.78 s | 2.45, 2.24, 2.07 s |
| 10,000 lots over HTTP, next | 1.53, 1.42, 1.53 s | 1.38, 1.39, 1.18 s |
| 100,000 by `gavel import` | 12.8 s | 9.8 s |
| 100,000 over HTTP | 11.0 s | 8.3 s |
| Longest gap in another sale's receipts, 1 MB and 33 MB | Not run again | 31 and 13 ms |
| That sale's receipt p99 | Not run again | 24 and 45 ms |

**A new cluster's first import by command still misses 2 s.** As the fifth import it took 1.3 to 1.8 s, in other runs. In one
traced first run of 2.2 s, the command took 0.5 s to start, the upload and reading 0.4 s, staging 0.4 s and moving 0.5 s.

The wrong guess was that round trips were the cost. A ledger's loop spends about 0.5 s of CPU on 10,000 lots. It allocates
115 MB, in no one place, and on a new heap takes 25,000 page faults.

| Tried or considered | Result |
|---|---|
| Waiting for the ledgers' rehearsal | It had ended before the import began. On 10 cores `gavel up` gives each node the short one |
| An import in that rehearsal | Dropped without being timed alone: the quick compiler is busy for only 40 ms of a first import |
| Four moving entries in flight, not two | Moving took 0.25 to 0.46 s against 0.32 to 0.50 s. Not worth longer stalls, which a backlog of closes would share |
| Huge pages, or a pre-touched heap with a soft limit of 256 MB | No clear gain, in one run each |
| Answering at the commit | Not built. It would only hand the wait to the sale's next request, and let unmoved imports pile up |
| A class-data archive for the command | Not built. It is the likeliest next gain |

## How it was checked

- `ImportTwinTest` runs a list in steps among bids, repeated steps and outages, beside a machine that applies it whole at
  the last step, and compares every answer and view. Thinking through its first failure showed that a step arriving after
  a long outage raced with the expiry, and was checked against clocks that had since moved. A late step now finds the import
  given up. The other differences were the extra time above, which of two codes a refusal has, and which lot is current
  while timers wait.
- The simulator creates every catalogue in steps, revises running sales, abandons a quarter of those revisions, and reads
  pairs of lots looking for a half. A planted bug that hides rows until they have moved is caught at seed 0.
- In a browser, 50,000 lots are sent through a gateway that is killed, and again while the owner is killed.
- The code for short lists was rearranged to share its checks. A throwaway program gave the released classes and these
  the same 225,000 random entries, with 48,880 lists accepted: every answer and every stored byte was equal.

## Retries and rivals

A gateway carries an import over a change of owner, with 20 further attempts over at least 10 s. After a 503 the command sends the file again up to 20 times, and the page three times.
A second import of one sale waits for the first. It is then refused if it lists the same kind of thing and is based on a time before the first, since it could undo that work.
