# Timing the fixes on a bid's path

**Problem.** About thirty fixes after 0.7.0 touched a bid's path, and most were made on a machine too busy to time them. One total would hide a loss behind a gain.

## Method

Each commit below was built and prepared, and had three first storms on a quiet machine. Four ran at once, each on eight cores, and the builds changed places in each round. One load tool, that of `faee9111`, drove them all:

    GATEWAYS=1 BROADCASTERS=1 PIN=gateways CLUSTER=BUILD/gavel bench/storm hot-lot --watchers 10000 --bids 6000 --bidders 600

That has TLS and an archive. **A row differs from the one above by the change that it names, and by all that landed between them.** The times are each run's p99. Processor time is the median, over the 7 s after everyone had connected. No run had a violation.

| Commit | Change | Screens, ms | Receipts, ms | Closes, ms | Ledgers, s | Gateway, s | Broadcaster, s |
|---|---|---|---|---|---|---|---|
| `18a52da1` | 0.7.0 | 267, 193, 210 | 48, 55, 61 | 9, 11, 9 | 10.0 | 1.8 | 7.1 |
| `2f3ef924` | Read the past in one place, and give revived sales a budget | 211, 195, 192 | 31, 34, 53 | 9, 9, 10 | 9.7 | 1.9 | 7.1 |
| `06cbeffe` | Keep one outage open until bidders can bid again | 230, 260, 347 | 39, 37, 111 | 11, 10, 10 | 10.8 | 1.8 | 7.1 |
| `dd3682d8` | A bidder's standing | 245, 216, 197 | 35, 37, 38 | 8, 8, 9 | 10.5 | 1.9 | 7.1 |
| `dde3b8b8` | Give each replica one account of what it awaits | 244, 224, 172 | 43, 40, 27 | 11, 13, 14 | 9.6 | 1.8 | 7.3 |
| `b69dc2fb` | Give each call one reservation that lasts until its work ends | 190, 230, 159 | 56, 50, 33 | 8, 10, 10 | 9.8 | 1.7 | 7.2 |
| `0f73a493` | No state older than a read or a notice | 184, 212, 212 | 31, 31, 39 | 9, 9, 10 | 8.9 | 1.7 | 7.0 |
| `eb83305c` | Revocations stay in force, and the first fixes of rules and pages | 354, 167, 192 | 47, 35, 28 | 10, 10, 8 | 9.1 | 1.8 | 7.2 |
| `3b25a1b1` | Tell a joined page of an outage once, and then only what changed | 215, 182, 226 | 42, 42, 32 | 9, 9, 15 | 9.5 | 1.9 | 6.9 |
| `600d75a8` | Answer TLS hellos on a thread of their own | 207, 185, 186 | 45, 32, 42 | 12, 9, 12 | 10.5 | 1.8 | 7.4 |
| `cfa072d8` | Let requests go ahead of streams at a gateway's door | 169, 201, 251 | 27, 32, 35 | 9, 7, 11 | 9.1 | 1.7 | 7.2 |
| `381ee8fc` | Let a new connection's acknowledgements go with the answers | 271, 187, 235 | 53, 43, 40 | 14, 6, 10 | 9.6 | 1.8 | 7.1 |
| `e9b0be0c` | Write late beats and first states a slice at a time | 205, 197, 196 | 74, 42, 32 | 10, 10, 12 | 10.1 | 1.8 | 7.2 |
| `163f7efc` | Write a sum without BigDecimal | 173, 149, 192 | 37, 25, 38 | 8, 10, 11 | 9.7 | 1.8 | 7.5 |
| `8f3bf845` | Refuse a run of like bids by comparing each with the last | 158, 220, 146 | 32, 45, 21 | 7, 8, 12 | 9.2 | 1.9 | 6.9 |
| `ff6e110b` | Review early watermarks together | 213, 168, 176 | 38, 30, 24 | 11, 8, 7 | 9.3 | 1.8 | 7.1 |
| `7209c090` | Bids that name a total are recorded, and a ledger's compiler gives way | 148, 130, 148 | 18, 15, 18 | 9, 9, 11 | 9.6 | 1.7 | 7.3 |
| `8ddd704c` | Halve a broadcaster's queue, and read input after every 64 writes | 126, 144, 141 | 13, 11, 14 | 8, 6, 9 | 9.9 | 1.8 | 7.3 |
| `dc47e8ac` | Seek no end in the database for each watermark | 137, 178, 145 | 14, 13, 13 | 8, 9, 9 | 8.9 | 1.8 | 7.4 |
| `ed6040f1` | Far gateways are awaited, and a bid in a pause is doubted | 167, 109, 139 | 16, 12, 12 | 9, 9, 8 | 9.9 | 1.7 | 7.5 |
| `db833c5b` | Run a gateway on two cores with the quick compiler alone | 138, 177, 142 | 13, 15, 15 | 7, 7, 10 | 10.6 | 1.5 | 7.1 |
| `028ebb01` | Record a gateway and a broadcaster at the usual thresholds | 132, 117, 139 | 12, 12, 16 | 9, 13, 12 | 8.7 | 1.3 | 7.4 |
| `e466df0f` | Count a write's packets in the sweep's window | 134, 244, 138 | 13, 14, 12 | 7, 13, 11 | 10.6 | 1.4 | 7.4 |
| `ef269d6e` | A lane's second dial may finish | 140, 146, 146 | 12, 14, 12 | 6, 8, 8 | 10.9 | 1.4 | 7.4 |
| `faee9111` | Record a gateway's warm code again | 116, 132, 133 | 12, 11, 13 | 8, 9, 9 | 10.3 | 1.3 | 7.0 |
|  | The last, with no eager compiling | 129, 146, 113 | 19, 23, 19 | 8, 7, 9 | 11.9 | 1.4 | 7.0 |

## What it shows

- **Together,** receipts went from 48-61 ms to 11-13, and screens from 193-267 to 116-133. Closes did not move.
- **Two steps made that gain.** The ledger's compiler giving way halved the receipts' time, and the broadcaster's shorter queue took a further quarter. The ledgers share their cores with the load tool here, which flatters the first.
- **The quick compiler alone** took about a fifth off the gateway's work.
- **No other step shows a gain or a lasting loss.** One build's runs differ by a third, so a change of less than that is unseen. `06cbeffe` had the worst run, and its ledgers worked 1 s more, but later rows that contain it do not.
- **It missed [the one real loss](a-gateway-in-the-storm.md),** at `028ebb01`. A gateway here has two fast cores and no tunnel, so its answers are never slow enough for browsers to open more connections.

## The later fixes

These ran in the same way on another machine, with the tool of `ed1f9632`. Its host was busy in the first round. No run had a violation, and no step shows a gain or a loss.

| Commit | Change | Screens, ms | Receipts, ms | Closes, ms |
|---|---|---|---|---|
| `ef269d6e` | The start | 172, 173, 154 | 103, 16, 16 | 10, 9, 9 |
| `68d17e55` | Let a close wait for a briefly jammed door | 172, 146, 204 | 15, 15, 23 | 8, 10, 7 |
| `e6d6f0b1` | Share rates, and the room for bids that await keys, by house | 236, 204, 169 | 14, 15, 19 | 8, 9, 12 |
| `8e3c149c` | Judge a modest bidder's room by its share, and not by an estimate | 224, 136, 168 | 21, 13, 16 | 9, 9, 12 |
| `ceab59fa` | Keep lots open when a gateway loses all its clients at once | 143, 207, 142 | 13, 19, 18 | 8, 9, 9 |
| `faee9111` | Record a gateway's warm code again | 152, 198, 149 | 15, 17, 13 | 11, 10, 8 |
| `348a5aed` | Trust neither a jumped clock nor a disk's cold marks | 211, 226, 139 | 14, 16, 13 | 10, 10, 8 |
| `7cf06471` | Date a freed client by what freed them, and carry a waiting lot's bids whole | 232, 147, 142 | 13, 14, 15 | 12, 10, 10 |
| `557dad20` | Let an edition stand when a healthy shard enters a new epoch | 157, 154, 118 | 16, 16, 13 | 7, 10, 12 |
| `5ce9c984` | Let nothing from inside hide a dead balancer, and bound feigned losses | 136, 168, 132 | 15, 16, 20 | 9, 8, 8 |
| `a78d8f88` | Count a stream's bid as kept out by a jammed door | 155, 272, 135 | 14, 19, 13 | 9, 9, 7 |
| `ed1f9632` | The last of the series | 196, 185, 125 | 14, 17, 12 | 12, 8, 10 |
