# What the fixes of 0.4.0 cost the storm

Each pair of builds ran alternately, three times each, on a 32-vCPU machine that ran nothing else:

    bench/storm hot-lot --watchers 50000 --seed 1

All figures are milliseconds, as before and after. No run had a violation, and none extended a lot for an outage.

| Change | Receipt p99 | Bid-to-screen p99 | Close lateness |
|---|---|---|---|
| `d159fc8`, budgets for reads, watches and queues | 28, 16, 13 and 18, 19, 15 | 156, 145, 162 and 168, 163, 164 | 12, 10, 11 and 17, 16, 11 |
| `01fcec7`, standings on the stream | 38, 20, 13 and 20, 23, 11 | 176, 168, 163 and 172, 160, 158 | 10, 18, 11 and 11, 9, 10 |
| `e0bbc0d`, bids dated at the socket, lanes linked to every ledger | 27, 24, 23 and 26, 17, 23 | 179, 180, 166 and 184, 177, 194 | 15, 13, 12 and 15, 11, 16 |
| `62d4348`, ends final only on evidence | 28, 15, 14 and 16, 11, 18 | 178, 167, 172 and 164, 170, 157 | 13, 12, 21 and 9, 16, 8 |
| 0.3.0 and `4ba42dc`, which has all four | 24, 15, 21 and 19, 15, 15 | 168, 166, 166 and 168, 172, 171 | 11, 12, 12 and 12, 12, 10 |
| 0.3.0 and `1268508`, with the smaller changes too | 32, 21, 18 and 13, 17, 17 | 182, 160, 175 and 164, 172, 166 | 13, 9, 10 and 14, 11, 8 |
| `4990d1a`, a bid's terms fixed at its read | 24, 13, 8 and 13, 18, 13 | 163, 149, 164 and 171, 158, 179 | 12, 11, 13 and 10, 11, 12 |
| `a15fc2a`, no update forgotten as it is encoded | 16, 11, 17 and 18, 14, 14 | 181, 173, 163 and 173, 151, 158 | 13, 14, 12 and 13, 11, 12 |
| `388368b` and `a172c8f`: lives counted on replication, stream keys checked | 24, 17, 15 and 14, 12, 11 | 173, 170, 175 and 180, 143, 151 | 10, 11, 14 and 14, 15, 13 |
| `2a78357` and `0613a00`: bids' dates at starting and stalled gateways | 21, 13, 14 and 13, 14, 11 | 171, 172, 158 and 165, 152, 154 | 17, 13, 8 and 14, 12, 11 |
| `9651e70` and `55b1da7`: a bid's total in `Accept`, its terms kept until the close | 22, 11, 17 and 12, 20, 15 | 176, 152, 156 and 173, 148, 168 | 10, 9, 11 and 14, 10, 10 |
| 0.3.0 and `a972bc4`, which has them all | 26, 15, 16 and 27, 14, 17 | 168, 160, 164 and 167, 170, 169 | 11, 18, 12 and 17, 13, 11 |
| `6c428dd`, a bid says when it was made | 40, 13, 12 and 19, 14, 12 | 172, 162, 157 and 166, 151, 161 | Not kept |
| `5671bb0`, strangers' share of a turn | 31, 13, 14 and 18, 11, 14 | 181, 164, 176 and 182, 158, 159 | Not kept |
| `815d35b` and `c64ab46`: those two, places, routes, counted log batches and pipelined bids | 28, 17, 12 and 16, 17, 12 | 177, 183, 162 and 174, 163, 158 | 17, 12, 12 and 13, 14, 11 |
| 0.3.0 and `2d5ad2b`, with every fix so far | 29, 16, 17 and 17, 11, 16 | 157, 156, 170 and 168, 165, 176 | 11, 9, 14 and 11, 14, 13 |
| `0afc140` and `bebb0b8`: pipelined reads, relays, the sides of a restore | 38, 18, 15 and 17, 16, 23 | 178, 166, 170 and 170, 161, 171 | 12, 13, 11 and 11, 15, 14 |
| `bebb0b8` and `0f53d6f`: held bids, counted syncs, paced unwatches | 24, 15, 21 and 14, 198, 13 | 178, 160, 163 and 165, 162, 156 | 14, 12, 9 and 14, 12, 9 |
| The same, five times more, on a busier host | 37, 19, 23, 18, 14 and 21, 14, 96, 14, 27 | 192, 182, 195, 189, 157 and 189, 177, 209, 154, 180 | 12, 13, 15, 14, 13 and 12, 9, 13, 18, 14 |
| 0.3.0 and `e61259e`: all the fixes of 0.4.0 that touch a bid's path | 33, 18, 16 and 20, 14, 14 | 175, 151, 156 and 174, 151, 147 | 11, 10, 12 and 19, 10, 10 |

From `d159fc8` until `a15fc2a` a busy lot's watchers [froze after 4,096 updates](bugs/close-not-shown.md). This storm has about a thousand, so it never showed that.
From `01fcec7` until `943e8a0` the load tool [checked no times](bugs/load-allowed-centuries.md), which does not affect these figures.

Receipts are no slower in the middle run. Two of `0f53d6f`'s eight runs had a receipt p99 of 96 and 198 ms, and a separately run test then took eight storms each of `bebb0b8` and `cc2bf81`. Both gave 12 to 24 ms when the host
seldom kept their processors waiting, and 61 to 556 ms when it often did, so the host is the likely cause.
A page on a busy stream now pings every 2 s instead of every 10, and this storm's watchers do not, so that cost is not measured.
Bid-to-screen p99 was higher in all three pairs of the first row, by 2 to 18 ms, of `4990d1a`, by 8 to 15 ms, and of `2d5ad2b`, by 5 to 12 ms.
One build varies by as much between runs. The smaller changes to a bid's path were not timed one by one.
