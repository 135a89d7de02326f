# What the fixes of 0.6.0 cost the storm and a failover

Several fixes touch a bid's path. The owner weighs each bid before it logs it, and looks at the time after each entry. A ledger reads both clocks at each peer's message, and a gateway reads the wall clock twice for each bid.
A gateway also charges each stream's buffers to its budget.

They were timed together, and not one by one, on a quiet machine of 32 cores. The builds took turns, three runs each:

    GAVEL_CORES=4 PIN=apart GATEWAYS=2 taskset -c 0-15 bench/storm hot-lot --watchers 25000 --bids 1667

| ms | 0.5.0 | With the ledger's fixes (`dc167e65`) | 0.5.0 again | With the gateway's too (`a2139209`) |
|---|---|---|---|---|
| Bid-to-screen p50 | 72, 69, 71 | 65, 78, 74 | 64, 56, 64 | 64, 69, 69 |
| Bid-to-screen p99 | 172, 169, 161 | 160, 165, 174 | 148, 121, 146 | 142, 161, 162 |
| Receipt p99 | 15, 16, 18 | 20, 18, 23 | 20, 14, 15 | 15, 19, 16 |

Each pair of columns is one machine. No run had a violation or an unanswered bid.

The last build's median p99 is 11% above 0.5.0's beside it, and its runs took 7% more CPU. The ranges overlap, and 0.5.0 differs by more than that between the two machines, so three runs do not settle it.

Later fixes added a little more to each bid: two writes to small maps at the gateway, some clock reads, and a mapped write for each of a ledger's peer messages. Timed together in the same way, they cost nothing that three runs can show, and the CPU time was equal.

| ms | Before (`612c510a`) | After (`3ecdb17f`) |
|---|---|---|
| Bid-to-screen p50 | 66, 63, 65 | 67, 59, 57 |
| Bid-to-screen p99 | 150, 145, 149 | 149, 133, 136 |
| Receipt p99 | 25, 18, 15 | 18, 17, 16 |

The fixes after those (`f4e7ae22`) add a look-up for each new bid of a bidder who has a watch list. Against `3ecdb17f`, bid-to-screen p99 was 159, 151 and 145 ms against 141, 140 and 138, which is 8% more. Receipt p99 was 20, 16 and 17 against 21, 20 and 16, and the CPU time 4% less.

Two more batches were timed, each on one machine. The first adds the shard's time to each reply, turns for long commands, and a look-up for each append. The second makes ends final sale by sale. In both, the later median lies inside the earlier range for bid-to-screen p99, and the CPU time is 3 to 4% more.

| ms | `36c30f47` | `35dd9cd4` | `35dd9cd4` again | `d867d971` |
|---|---|---|---|---|
| Bid-to-screen p50 | 73, 67, 61 | 68, 75, 67 | 77, 79, 82 | 80, 79, 73 |
| Bid-to-screen p99 | 166, 149, 137 | 157, 180, 150 | 171, 207, 207 | 182, 173, 162 |
| Receipt p99 | 18, 15, 14 | 20, 16, 15 | 32, 22, 25 | 25, 16, 15 |

From `d867d971` to `1d16beab`, bid-to-screen p50 went from 71, 59 and 65 ms to 64, 63 and 62, and p99 from 157, 138 and 144 to 205, 138 and 141. Receipt p99 was 20, 15 and 17, and then 20, 16 and 16. The CPU time was 9% less.

Then every lane began to walk its streams each 5 s (`8bf32129`), and the owner to look for houses that are out of room before each command. The second pair of columns has both, with the other fixes since `1d16beab`. Neither pair shows a cost beyond the spread of its runs.

| ms | `e1c1bd4a` | `8bf32129` | `1d16beab` | `0ce9fa2d` |
|---|---|---|---|---|
| Bid-to-screen p50 | 77, 74, 70 | 57, 69, 69 | 64, 71, 65 | 66, 68, 77 |
| Bid-to-screen p99 | 183, 163, 156 | 131, 151, 157 | 151, 161, 150 | 151, 157, 163 |
| Receipt p99 | 25, 18, 20 | 15, 17, 25 | 14, 20, 17 | 17, 20, 19 |

The last fixes add two comparisons to each bid, and one read for about one bidder in 64. From `e2e408d4` to `63713f49`, bid-to-screen p99 went from 161, 152 and 145 ms to 156, 208 and 155, and receipt p99 from 30, 28 and 20 to 16, 19 and 20.

## The whole release

The storm ran as above, and beside it, on twelve other cores:

    GAVEL_CORES=2 GATEWAYS=2 bench/storm hot-lot --bids 6000 --fault kill-owner

| ms | 0.5.0 | 0.6.0 (`fc2caec1`) |
|---|---|---|
| Bid-to-screen p50 | 63, 56, 75 | 60, 68, 62 |
| Bid-to-screen p99 | 143, 126, 178 | 137, 156, 138 |
| Receipt p99 | 19, 14, 18 | 16, 16, 18 |
| Longest gap in receipts when the owner is killed | 93, 91, 92 | 112, 97, 112 |

No run had a violation or an unanswered bid. The storm shows no cost, and the failover about 20 ms.

An earlier comparison also froze the owner, and played the full storm of 20,000 bids with a killed owner and `TLS=0` on too few cores. The four clusters ran side by side.

| | 0.5.0 | `e2e408d4` |
|---|---|---|
| Longest gap when the owner is killed, ms | 97, 82, 84 | 92, 105, 81 |
| When it is frozen, ms | 403, 416, 397 | 406, 423, 402 |
| Everything on three cores: answers a second | 2,491, 3,447, 2,942 | 2,261, 2,437, 2,466 |
| Failed attempts | 4,584, 379, 1,720 | 6,412, 3,799, 6,282 |
| On two cores: answers a second | 1,588, 1,897, 1,091 | 1,271, 873, 1,365 |
| Failed attempts | 8,750, 6,523, 25,188 | 18,326, 24,363, 21,328 |

So a starved machine answers 17 to 20% fewer bids a second, by the medians, and refuses more meanwhile. Every bid was answered in the end, and the failed attempts were the only violations. Each release ran its own load tool on the same cores, so the tool may bear part of that.

The peak rate of bids and the times of imports were not measured.
