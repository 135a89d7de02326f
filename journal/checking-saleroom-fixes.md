# Checking 0.7.0's fixes to the saleroom

A separately run test tried the fixes to staff's commands, corrections, imports and pages, from a closed list.
It used three ledgers and two gateways as processes on four cores of a busy machine, through HTTP and Chromium. 0.6.0 began the cluster and most of its sales, and `gavel restart` rolled it. Each case ran once.

## Commands 0.4 s before a lot's end

A pause, a withdrawal, a re-offer, both lowerings and a save went out under each condition, with late bids from a bidder and a clerk. Another lot of each sale had the same end.

| Condition | Answered, from the end | The other lot closed |
|---|---|---|
| No fault | -0.3 s | 0.1 s after its end |
| Owner frozen for 0.7 s, or for 4 s | -0.1 s | At an end that had moved 1.9 s |
| Owner killed | -0.3 s | At an end that had moved 1.7 s |
| A strike of 120,000 bids, taking 2.5 s | 1.7 s | 1.9 s late, with its end unmoved. With no command waiting, 0.1 s |
| That strike, with its owner killed (3.1 s), or frozen (3.8 s, the pause only) | 2.4 and 3.1 s | At an end that had moved 4.2 s |

All counted, but for the one that named a version: see below. Refused, repeated, late and viewers' commands, sent every 10 ms across the end, left closes within 40 ms of it.

## A failover made a timely withdrawal stale

**How it showed.** The lowering of a maximum got `stale_version` in all four failovers that it met, and the lot sold 2 s later. Staff's pages send a version with a withdrawal and a re-offer too.
With versions and a dead owner added, 14 of `StaffInTimeTest`'s 72 cases failed.

**Cause.** A new owner gives the lost time back. That moves the end, which watchers can see, so the lot gets a new version before the command arrives.

| Option | Verdict |
|---|---|
| Have the page try again by itself | Leaves programs out, and races the 2 s that a gap gives |
| Find the last real change in the history | Refused bids make that walk unbounded |
| Store the version of the last real change | Costs every bid some bytes, and lots from before the upgrade have none |
| **Count the newest versions that came only from clock changes** | Chosen. Any other change clears the count, so a busy lot stores nothing |

A correction may name any version in that run. Pauses count with gaps, because `skipFar` folds both by totals, and the count must not depend on when a lot was read.
The guard against a leader's unseen raise compared it with the present version, and now compares it with the one named. The rostrum still needs the exact version.

**Afterwards, on processes.** The three commands, with versions, went through a frozen owner, a killed one, and a strike with a killed one. Five of nine counted.
In the other four, the history shows a rival's bid accepted first, in the time that the failover gave back. The lot had then truly changed, so they were refused and it sold.
Holding bids behind a waiting correction would stop a sale for a whole strike, and ignoring the bid would erase what staff had not seen. A pause, or a command with no version, is not exposed.
The page says that it was not done and that the lot is still selling, and one more press goes ahead whatever else is bid.

**Tests.** `StaffInTimeTest`, and `GapsTest.aCorrectionsVersionExcusesMovedClocksAndNothingElse`.

## What held

| Fix | Tried |
|---|---|
| Putting a lot back | 400 at an old gateway, then `upgrading`, then 200 under one key through the roll. Three copies through a frozen owner got one answer, and a retry left the reopened lot open. Maximums survived. The feed, the history, a strike before and after, `G`, `N` and the sale's end agreed |
| Reopening | A declined underbidder was dropped, a cut refused an old row, and a taken id was passed over |
| Lowered maximums | One of two was refused, and both together were struck |
| Rows after a cut | Old and new amounts were refused, and `edits=replace` placed one |
| Short files | A gap that reached later lots was refused, also among groups, re-offers and a withdrawn lot. So was a new lot in an early part |
| An edit whose goods had moved | Refused, with `edits=keep` too |
| Erasure | No name came back in eight shards' sales, old or new, and a bar stayed |
| Invoices | Three from 0.6.0 had the references of their paddles, and kept them through a swap. A new buyer with a used paddle got another |
| The feed after a strike | Nobody who led was shown as outbid |
| The console | A bid in mid-command, a stray focus, a colleague's next lot and a reload with frozen gateways each did as [intended](bound-at-the-first-key.md) |
| The bidder's page | A second tap on the same spot, 450 or 750 ms later, placed nothing. A cut was told after an outbid |
| Smaller ones | The image warning, `TBC`, three searches, a blank name, a last slash and a sold lot's re-offer |

The simulator's clerk also put lots back for 100 seeds from 1,000,000,000: 176 were taken, 100 refused, and no check broke. That change was not kept, since it alters the seeds that catch planted bugs.

## What remains

- **A hot lot refused typed floor bids,** which is [now mended](bound-at-the-first-key.md). Commands of four to eight keys, at 160 ms a key, went through 8 times of 12 with an internet bid every 3 s, 6 with one every 1.5 s, and once with one every 0.7 s. Nothing wrong was recorded. A bare `B` is exposed for less time.
- After `G` to a wrong lot and `K`, screens stay on that lot. `N` opened it again, which is mended too. If the lot is voided meanwhile, screens show the void lot until another opens.
- An erasure that 0.6.0 made does not stop a file in a sale that never knew the bidder, and a lowering that it made does not stop the strike of one maximum.
- A file of only new lots, with its own first close and gap, can close among later lots. Its dry run shows the times.

## Read, not run

No change to how a logged command applies was found outside format 6's switches. `FinalEndTest`'s waking gateway pins the same loss as before, and the changed browser tests assert the same outcomes, on stopwatches that they move themselves.
Two `HouseApiTest` cases had once got 503. The class runs in simulated time, and 5,140 runs of its cases on the busy machine gave no failure, so the cause was not found.
