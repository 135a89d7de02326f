# A receipt's wait at a broadcaster, and the storm's slowest broadcasters

**Problem.** With no fault, the full storm's receipts had a p99 of 110 to 121 ms against an aim of 70, and its screens 514 to 596 against 1.6 times a bare loop of about 270. [Other ways of sending](ways-to-send.md) had gained nothing, so this looked at turns, the queue and shares.

## Slices and the queue

A bid waits for the slice in hand, and then behind the sweep's packets in the machine's tunnel. Its answer does both again. A slice was meant to take 3 ms, but the clock was read only while frames were composed, so it was never less than a batch of 256 writes.

Whole runs on a busy machine differed twofold, and showed nothing. So the broadcaster **changed its setting every half second within one storm** of 40 s. The rig was made as slow as a real machine:

    SMALL=broadcaster MICROS=9 QUOTA=1.3 bench/throttled hot-lot --watchers 12500 --bids 16000 --bidders 160 --seconds 40

Each cell is thousands of writes a second, and then the mean receipt on a stream in ms. The standard error of the writes is 0.4 to 0.6 in the first storm, and 1 to 2.3 in the others, when other work shared the cores.

| Writes a slice | Pings queued, and on resuming | First storm | Second | Third |
|---|---|---|---|---|
| 256 or more, as it was | 8, 2 | 45.3; 28.5 | 36.2; 28.6 | 34.4; 19.5 |
| 64 | 8, 2 | 44.7; 28.0 | | |
| 64 | 8, 8 | 44.4; 29.2 | | |
| 64 | 5, 5 | 43.5; 20.1 | | |
| 256 or more | 4, 2 | | 33.1; 23.7 | 32.6; 18.1 |
| 128 | 4, 2 | | 32.3; 21.4 | |
| **64** | **4, 2** | **44.2; 18.5** | | **30.9; 7.7** |
| 64 | 3, 1 | | 33.1; 20.5 | 31.5; 8.2 |
| 64 | 2, 1 | | 29.6; 17.4 | 32.3; 7.3 |

**Both changes together take 10 to 12 ms off a receipt, for 2 to 10% of the writes.** Neither does it alone. In the first storm the tunnel was the slower, and only its queue mattered. In the third the lane probably was, and only the slice did.
The owner's update reaches a first screen by the same way, so a screen gets some of that time back.

This undoes [the long bursts](broadcasters-first-storm.md#what-gained-on-separate-machines) that had gained about 7% on real machines, but for their draining of a full queue. To have those again, set `Bursts.BROADCASTER` to 3 ms, 8 and 2, and `Buffers.MOST_WRITES` to 256.
Deep queues only on lanes that have no bids were not built. The broadcasters with most bids are the slowest already, so the p99 would gain nothing.

## Writes of several packets

The pacer took each write for one packet, but [a page with 40 busy lots](many-warm-lots.md) begins with about seven. A ping now counts for the packets that went before it, and none is skipped after large writes.
An earlier patch narrowed the window instead. I did not run it, since it left both the path's part of the window and the skipped pings at their full size.

These alternated in the same rig, with the shorter queue in both: `warm-lots --watchers 6000 --bids 3333 --bidders 336 --seconds 5 --redials`.

| | Counting writes | Counting packets |
|---|---|---|
| Packets that the device dropped | 0, 834, 0, and 1,061 in an earlier run | 0, 0, 0 |
| Receipt p99, ms | 126, 128, 112 | 103, 69, 69 |
| Bid-to-screen p99, ms | 886, 1,045, 923 | 1,119, 1,012, 908 |

**Receipts gain, and screens do not.** Their p99 is probably the first lap, in which each page needs a whole state for each lot. With 12,500 pages the load tool could not keep up on these cores, so that was not run.
In `PacerTest` a link that gets seven packets a write dropped 10,000 to 58,000 writes, and now none.

## Speeds that had been outgrown

In one full storm, four broadcasters had 16,300 to 17,200 pages beside a mean of 13,600. All were among the sale's first eight, which also carry its bidders.

| | Measured with 3,200 pages | With 17,000 | Pages in the storm |
|---|---|---|---|
| The four | 12,400, 12,600, 13,700, 11,400 | 8,800, 11,300, 9,200, 8,600 | 16,300, 17,200, 16,600, 16,600 |

A small audience [flatters a machine](sharing-by-speed.md), and no drill runs while pages arrive. So they kept the early figure for 50 s. Worse, those that measured again first then seemed slow, and moved their pages to the four, which put off their drills further.
They learnt the truth 10 s before the bids, when it was too late to move pages. One of them had a p99 of 753 ms, where the median broadcaster had 523.

A broadcaster now says when its speed is that of under half its audience. Such a speed can lower its share but not raise it, and does not count towards the pool's usual speed. Forgetting it altogether had [been tried](sharing-by-speed.md#at-full-size), and sent pages to a starved machine.

## At full size

Each column is one storm, on other machines. The later build has all of the above, and changes to the ledgers too, so neither the gain nor the loss can be put down to one change.

| ms | Before | After |
|---|---|---|
| Accepted bids' receipts: p50, p99 | 52, 100 | 24, 54 |
| All receipts: p50, p99 | 47, 121 | 27, **181** |
| Closes, p99 | 100 | 57 |
| Stamp to a server's first screen, p50 | 34 | 15 |
| Bid-to-screen p99 | 596 | **619** |
| Thousands of states a second | 826 | **701** |

**Closes meet the aim of 70 ms. The p99 of all receipts does not, and screens gained nothing.** The slowest receipts were not traced. The later machines' drills were about a seventh slower, of which the shorter queue may be a part.
Two of the three slowest broadcasters still had 15,700 and 16,300 pages, so shares still lengthen the tail.

## Wrong guesses

- **That two fifths of a broadcaster's packets were waste.** Its machine sends 55,000 TCP segments a second for 36,000 states. The count is the whole machine's, so the rest are probably the tunnel's own.
- **That a bid waited for a slice because of the order of tasks.** It leaves in the turn in which it is read, as does its receipt.

## Not done

**One starved broadcaster still delays every large sale's closes.** After a full-size power cut, one held them for 10 s: about 6 until its leases were revoked, and 4 until they expired. Its lane ran for only 0.3 to 0.5 of a core meanwhile, beside 200 to 1,000 new connections a second.
Any signed-in page's input may be a bid, so its pings and reads stand in the line for which closes wait. Late beats make pages ping, and that build gave beats [too little time](out-of-touch.md#waves-went-ahead-of-everything). That is a likely cause, and I did not repeat it.
The next thing to try is to read that line first whenever it lags, and to put off all in it but the bids.

The ground that 0.7.0 lost to 0.6.0 at gateways on whole cores, about 10 ms of 160, was not traced. It needs a quiet machine.
