# A newcomer and 0.7.0

**Problem.** The manual had just lost a quarter of its words, and nothing showed that what was left is true and enough. A separately run test, which had not seen the project, followed the README and the manual from their text.
It ran once at 39efbd20, and repeated the first two parts at f363602c with the launcher's fix below.

Everything shared three cores of a busy 32-core VM, with `GAVEL_CORES=2`, and each time is from one run. So the times are only hints. Maven's repository was already full.

## From a clone

Java 17 was first on the `PATH`, and `JAVA_HOME` was unset.

| Step | First | Again |
|---|---|---|
| `./gavel up`, with the build and the preparing | 123 s | 128 s |
| Two tabs bid against each other through two gateways | Both got receipts, and the first was told that it was outbid | The same |
| The README's `gavel load` | No error or violation. The longest gap was 152 ms | None, and 346 ms |

## From the release archive

The archive has 184 MB and took 66 s to build. It says 0.7.0, and all of its 2,101 links and their anchors resolve inside it. With no Maven or git on the `PATH`, `./gavel up --broadcasters 2` took 95 s.

`gavel up` has no TLS, and the archive has no `bench/storm`, so the storm ran on a cluster that was set up as [Deploying](../docs/deploying.md) says.
It had three ledgers, two gateways behind HAProxy, two broadcasters and the receiver, each in its own network and mount namespaces, with the shipped `.conf` files.
A script stood in for systemd, and ran the unit's commands as the user `gavel`. HAProxy's `maxconn` was 9,000.

Each storm had 3,000 bids, 500 watchers at the broadcasters, and 200 more lots that closed half-way through. An owner was killed with SIGKILL at that moment.

| Killed | Unanswered, errors, violations | Longest gap | Bid-to-screen p99 | All settled |
|---|---|---|---|---|
| The owner of the 200 lots | 0, 0, 0 | 171 ms | 425 ms | 2.9 s |
| The hot lot's owner | 0, 0, 0 | 385 ms | 528 ms | 1.5 s |
| The same, in the repeat | 0, 0, 0 | 425 ms | 649 ms | 2.2 s |

## The pages

| Page | What was done | Result |
|---|---|---|
| A worked integration | Its blocks, as they stand, and then the stream's first client | As printed |
| Running a sale | A draft, a CSV with a byte-order mark and pound signs, photographs, conditions, bidders, a link, a commission, a call, a running order, the console, "End sale" | The invoices, of £299 and £1,560, were right. A strike and a paddle's correction worked in the demo |
| Signing in | An emailed link, with mail in a folder | The bidder registered, was given paddle 5000, and was mailed her approval by `gavel notify` |
| Restarting | Every ledger, both gateways and the receiver in turn, under a bidder | All 140 bids got receipts, the slowest in 0.24 s |
| Leaving | One ledger was dead and logged as absent. Another ran `gavel leave`, stopped, and lost its witness | The cluster was serving when we looked, 8 s later |
| Vouching | All three ledgers lost their witnesses, and two their disks | The status asked for a vouch. That kept the last receipt, and paused the sale |
| Backup and restore | The runbook's steps, with the receiver's books, and again for a local cluster | A lot that closed after the backup closed as booked. One that was made after it was reported |
| Rehearsing | A copy of the archive, on one spare ledger | It said `BOOKINGS ARE LOST` until `gavel resend`, as the page does |
| Monitoring | Prometheus 2.42 with the shipped files | It scraped all five targets, and a dead ledger's alerts became pending |
| A house's checklist | Retention, and its own receiver followed by a resend | The lot was booked once |

One guess was wrong. We emptied two ledgers' disks to provoke a vouch, but the third had run all along, so the cluster mended itself and the vouch said that nothing waited.

## What changed

| Finding | Change |
|---|---|
| In a new installation, `gavel gateway --help` began with three errors from the JVM. Help skips preparing, but the launcher still named the cache | It names only a cache that exists. `PrepareIT` has a test, which fails with the old launcher |
| `gavel metrics-token`, as printed, fails on a deployed machine | The page gives `--secrets` |
| The load tool's page did not say whose token it needs, how to aim it at a cluster from one machine, or that `--ca-file` replaces the public authorities | It says so |
| "Type the paddle first" led us to type `11` `H`, which the console refuses, with advice | The page shows the `Tab` |
| The three screenshots lacked this release's tabs, keys and filters | They are new. Two come from the browser tests' `SHOTS`. Their console shows a hostile title, so that one is of the demo |

To find what the shortening had lost, one script listed each option, code, path and quantity of the old pages that no page has now, and another each old sentence with no close match. The rules, the houses' page, the command's and the stream's were read side by side.
Nearly all that went was a reason, an example, or a thing that `--help` or the OpenAPI document gives. These came back, paid for by cutting introductions:

- A backup holds houses' webhook secrets. The shorter page said only that it lacks "the secrets".
- Someone who guesses a bidder's email can confirm it from their id.
- A dry run of a file of bids ignores earlier rows. We checked that: it accepted three, and the real import two.
- `read_within_ms` is at most a minute.
- A sole founder with `--found` needs `--replicas 1`.

## Left as it is

- A vouch ends by saying to empty each lost node's folder "before it runs again", even while replacements run under those names. It means the old machines.
- At 1,280 by 800, the console's Pause and Resume buttons are in its last row, which a refusal's banner covers.
- Just after a local restore, `gavel up` returned while a new sale still got 503 `recovering`. The runbook says to wait until the status is healthy.
- Some of the load tool's minor figures, such as `slowest_error_ms`, and two of its CSV files are no longer described.

**Not tried here:** `mvn verify`, real systemd and so `gavel-leave.service`, Kubernetes, S3, a mail server, an identity provider, an xlsx file, a certificate's renewal, and an alert that calls somebody.
