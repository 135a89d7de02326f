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

Receipts are no slower. Bid-to-screen p99 was higher in all three pairs of the first row, by 2 to 18 ms.
One build varies by as much between runs. The smaller changes to a bid's path were not timed one by one.
