# The baseline

The tag `baseline` is commit `74c995eea0ea502bdc4b2677aa895ea223e953fd`, the first version in which everything ran end to end: rules,
log, gateways, settlement, pages and the load tool. Later versions are measured against it. From a plain checkout:

    bench/storm                                                     # 50,000 watchers on 4 gateways
    GATEWAYS=24 bench/storm hot-lot --watchers 300000 --sales 40    # the full crowd

Each run starts a fresh cluster, so it times the first storm after a start.

## Figures

On a 32-vCPU AMD EPYC virtual machine that ran nothing else, with servers and simulated bidders sharing it. The full
crowd, fresh seeds, no pending timers:

| Run | Bid-to-screen p50, p99 | Receipt p50, p99 | Outbid notice p99 | Unanswered | Violations |
|---|---|---|---|---|---|
| 1 | 540, 1,177 ms | 507, 1,082 ms | 983 ms | 0 | 0 |
| 2 | 470, 1,108 ms | 361, 860 ms | 738 ms | 0 | 0 |
| 3 | 310, 841 ms | 146, 413 ms | 381 ms | 0 | 0 |

Each ledger used 2.2 to 2.7 cores during the storm, for 7,400 bids a second. [warm-up.md](warm-up.md) follows that.

With 50,000 watchers on 4 gateways the machine is not full. The same host, though at times short of CPU (run 1 of the
baseline waited 98 s for it in all, and run 1 of the later commit 124 s):

| | Baseline, three runs | Commit `151a41b`, alternated with it |
|---|---|---|
| Bid-to-screen p99 | 270, 181, 202 ms | 314, 215, 205 ms |
| Receipt p99 | 89, 126, 122 ms | 90, 20, 20 ms |
| Longest gap with `--fault kill-owner` | 131, 102, 108 ms | 75, 75, 58 ms |
| Unanswered bids, errors and violations, with and without the kill | 0 | 0 |

At this size the later work bought receipts and failover, and nothing in bid-to-screen.
