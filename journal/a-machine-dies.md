# A serving machine dies in a storm

**Problem.** When one of 22 broadcasters was killed at a storm's peak [on separate machines](broadcasters-on-separate-machines.md#300000-pages), its pages were current again after 3.5 s at p99, against an aim of 1.5.
Everyone's prices were 2 s late and closes 1.3 s, and most survivors reported themselves unfit.

The rig is one survivor under [`bench/throttled`](../bench/throttled.d/README.md), with TLS, and a second broadcaster whose pages all come to it:

    SMALL=broadcaster DIES=KILL bench/throttled hot-lot --watchers 13650 --bids 1400 --seconds 5 --bidders 84 --no-steering --redials --not-before TIME

## Why the survivors fell ill

**My wrong guess was the handshakes.** The first trial had eight variants of the redial, three runs each, and all 24 collapsed alike: 7,800 to 28,000 pages were cut off where 1,300 had been killed, and 21 runs revoked some lease.
Even pages with a standby stream did. Every run's first stall came 2 s after the kill, and none at the kill.

The dead broadcaster's lease expires after 1.5 s. Its gap [moves every end](../docs/rules.md#gaps) in the sale, and a page watches 48 lots. So the survivor woke 600,000 watches, in turns of up to 330 ms.
It then sent each page 47 whole states, since a page that joined with `same` has no base for an update. The pacer counts writes and not bytes. The real survivors' profile has the same `Audience.wake` at its top. Any pause or resumption of a large sale did this too.

| Option | Verdict |
|---|---|
| Move only the near ends | It changes a rule, and lots would lose their spacing |
| One message that says "all moved by so much" | The least work, but each client would have to repeat the rules for versions |
| Give `same` references, so that updates are short | It saves the bytes and not the wakes, and a pause is more than an update can carry |
| Send one lot in each lap | 47 writes for a page, in place of one |
| **Wake nobody, and visit the pages in a slow round** | No client changes. A round takes 15 s in a storm, and about 4 s when idle |

Only a change of the clock waited, and only for a lot that was upcoming or showed over 20 s. So a far lot's countdown was early meanwhile, and its pause showed late.
That was too high a price, and [one short message](moved-clocks.md) has replaced the round. The figures below were taken with the round.

## Where the rest goes

| Step | Time |
|---|---|
| Noticing | None for a killed process, whose sockets are reset |
| Backing off | Up to 200 ms, but the survivors are busy from the first dial, so it adds nothing to the p99 |
| The lists | Nothing. A page has its spares, and they are drawn evenly |
| The survivor's queue | All the rest |

In a profile of the lane, a redial was about a third TLS, a tenth each its token, its join and upgrade, and its read of the bidder's list, and the rest system calls and first states. No part is worth much alone.
And arrivals got only 4 ms in each 7, since the sweep's shortest slice is 3. So two things changed:

- **A small crowd goes ahead of the sweep** (`Rush`). The work is the same either way, and sharing the lane triples the others' lap, so letting the crowd in first costs them no more. It gained them time.
- **A page with no bid puts its read off** by 5 to 10 s, if it lost its stream in a storm.

These runs had **twice a survivor's share,** 1,300 pages onto 13,000, at a quota of one core. Four rigs ran side by side on 32 cores. The host stole much in the first two rounds, and little in the third.

| Each adds to the one before | Current again, p99, s | Bid-to-screen p99, s | Dials a page, in the third |
|---|---|---|---|
| Before, in the earlier trial | 17.1, 20.6, 20.9 | 15.2, 18.8, 18.8 | |
| Moved clocks are spread | 6.3, 17.7, 4.7 | 4.2, 8.7, 2.7 | 3.0 |
| The read is put off | 6.2, 6.8, 4.6 | 3.5, 4.6, 2.4 | 3.0 |
| **The rush** | 5.7, 7.5, 3.2 | 2.6, 3.0, 1.4 | 2.4 |
| A standby stream | 1.1, 0.9, 0.9 | 1.1, 1.6, 0.5 | 0.3 |

### As it stands

These are one survivor's true share, on 32 cores of which the host took a tenth. No run had a violation, or revoked the survivor's lease. The rig's second and third dials all come to the one survivor, so they never find a quicker one.

| Case | Quota | Pages | Current again, p99, s | Bid-to-screen p99, s | Receipt p99, ms | Latest close, ms |
|---|---|---|---|---|---|---|
| **One of 22 is killed** | 1 | 650 to 740 | 1.66, 1.78, 2.02 | 0.88, 0.89, 1.02 | 105, 152, 176 | 35, 39, 50 |
| With slices of 24 ms in the rush, not 12 | 1 | 660 to 720 | 1.38, 1.65, 1.59 | 1.09, 1.32, 1.17 | 152, 164, 158 | 57, 32, 58 |
| As built, at a real machine's quota | 1.45 | 620 | 1.06 | 0.59 | 73 | 34 |
| It goes silent | 1 | 630 | 4.52, from its last word | 1.85 | 94 | 30 |
| A third are killed, with the spare half | 1.45 | 4,550 onto 9,100 | 9.1, 8.4; all in 13.4, 12.7 | 3.6, 3.5 | 266, 218 | 24, 13 |

So 1.5 s is met in one run at the larger quota, and **missed** at the smaller. A third's 8 s is **missed,** and its 15 s met. The load tool stalled for up to 0.47 s in those two runs, and its pages dialled over three times each.
The longer slice was not kept: it gains one page in 22 a quarter of a second, and costs all the others as much.

On 24 separate machines, in one separately run storm at `7fe5c3e4`, a killed broadcaster's pages were current again after 0.84 s at the median and **1.65 s** at p99, against 2.0 and 3.8 before. That **misses** the aim by a tenth.
Bid-to-screen p99 fell from 2.0 s to 1.27, and the closes' lateness from 1,326 ms to 309. That build has other changes to the sweep too.

## The standby stream

Each page keeps a second, signed-in stream at its next broadcaster, and joins there when it loses the first. It is [built](../experiments/standby) for the pages and the load tool, and is over three times as quick. **It lost on files.**

- 13,650 pages and as many standbys need 27,300, and a process on those machines may open 20,000. There is room for four pages in ten, which would leave about three quarters of the work, and no files for the redials of the rest.
- A page takes about 8 kB, half of it TLS, so standbys would add some 60 to 100 MB, beside the kernel's sockets. That is arithmetic: the rig opened only the doomed pages' standbys.
- Every arrival would cost two handshakes, and the arrivals before a close are themselves a limit.

It is the design to take up where a broadcaster has under 9,000 pages, or twice the files.

## A machine that goes silent

A page waits 3 s before it dials, so the aim is **missed** by at least that. Its bids are not held up, since a tap finds the silence in 300 ms and goes through a gateway. No shorter wait was built, for these reasons:

- Laps of 800 ms occur with no fault, and 1.4 s during a rush. A wait under about 2 s would send the survivors' own pages away, which is [the old collapse](admitting-a-crowd.md#the-collapse).
- Pinging first costs more than a lap, and every page would ping as each storm ends.
- Only the ledgers know sooner, and they can tell a page only over a second stream.

## Closes

The 1.3 s is the wait for [a lane with no lease](stragglers.md), which goes on for 10 s after the death. For a time no close waited for a broadcaster that had been silent for 3.5 s, since its pages leave after 3 s and its gap has covered them. The closes above were measured so.
The first form of that forgot the bids that its last watermark named, and 5 of the 12 runs still had the late close.

**The wait is back, because a bid could be shut out.** A frozen broadcaster cannot withdraw its invitation, and takes bids for 2 s after it learns that its lease has gone.
So one that wakes 300 ms before an end reads a program's bid in time. If the owner first hears it after the end, the bid lost, where at a gateway it counts (`InvitationTest.aBidCountsAtOneThatWakesJustBeforeTheEnd`).
A reset link does not show a death either, since a firewall can reset one. So the sales of a dead broadcaster close 1.3 s late for 10 s, as a dead gateway's do, unless it starts again under its name.

## Still open

- **A short outage of the ledgers floods in the same way.** Each page is sent 48 `stale`s and then 48 whole states, and those cannot be put off, because a page with a stale lot looks for another gateway. With the ledgers frozen for 2.5 s, one run on a busy machine revoked the broadcaster's lease and cut off 528 of 7,000 pages. It needs one message for a whole sale.
- **Restarting every node is far from its aims** of 3 s to a receipt, 10 s to current pages, and no error over 3 s. It was measured and not mended: `GAVEL_CORES=2 GATEWAYS=2 bench/storm hot-lot --watchers 12500 --bids 2000 --fault restart --timers 2000000`, once, on eleven cores of that host and without TLS.
  The first receipt came 10.1 s after the start, the slowest error took 3.6 s, and pages were current 20 s after the kill at the median and 30 s at p99. On four cores, 6 to 8 s passed between the ledgers' listening and the gateways', which wait for leases from owners that are replaying their logs. The pages' tail ended with the backlog of 9,000 closes.
- **A close in `lot-to-lot`** was 1.6 s late on separate machines, and 1.8 s in one of five local runs. The joins after a close are not the cause: they took 73 µs each, and 8% of the lane. I suspected a waiting bid that holds its own watermark, and could not show it.
