# What the first fixes of 0.8.0 cost

About fifteen of these fixes touch the path of a bid, a price or a close, each by a comparison or a few bytes. The largest is a flush of the state every 3 s on a busy ledger. They were timed together against 0.7.0, and not singly.

    GAVEL_CORES=4 PIN=gateways GATEWAYS=1 BROADCASTERS=2 bench/storm hot-lot --watchers 25000 --bids 1667

The two builds ran in turn on 32 cores, each time on a new cluster. No run had a violation.

| ms | 0.7.0 | d2673aad |
|---|---|---|
| Bid-to-screen p99 | 172, 150, 178 | 173, 172, 166 |
| Receipt p99 | 18, 18, 16 | 15, 19, 18 |
| The same, of accepted bids | 18, 15, 21 | 15, 19, 23 |
| Close lateness | 9, 10, 11 | 8, 10, 9 |

Every median lies within 0.7.0's range, or just under it. An earlier sitting, at 5118f2f8, was spoilt by a busy host in four of its six runs. Its quiet pair had screens at 128 and 126 ms.

**Not timed:** a storm with the directory down, in which every call is now checked again; a ledger at its greatest rate; imports and other staff's work; and two later commits, which add a flag's test to each entry and a map's update to each slow sync.

The large costs are in availability, and are meant. After a restart under a crowd, [lots close 86 to 113 s later](one-outage.md). Bulk work on a cold past [waits for room](revival-budget.md).
