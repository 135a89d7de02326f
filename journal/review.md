# Reading the code against the promises

Once everything ran, the main code outside consensus was read through, looking for ways to lose data, answer wrongly,
stop nodes or leak. These are the findings.

## Replicas could disagree about a lot's clock

A read folds an outage into a sale and its lots in memory, and writes nothing. Sales and lots were evicted separately.
A sale that was read again from the store worked out its shift from a cached lot that had already been shifted, and got
another answer. Only the owner serves reads, so it would have parted from its followers. It takes a shard with over
1,024 sales in use after a failover.

The differential test missed it, because its two machines cache either everything or nothing. A machine that keeps
lots but no sales fails on its second read. A cached lot now belongs to one copy of its sale. Evicting a sale's lots
with it would also do, but needs a second index.

The random-input test then failed once, for another reason. A sale with no running clock skipped to the *last* restore,
but to the *first* if it had been read in between, so the time of its pause depended on reads. It now takes the first.

## Short requests with long answers

Every queue had a limit on what goes in, and none on what comes out.

- A clerk's command of under 100 bytes is answered with the lot's whole catalogue entry, up to about 270 KB, and the
  answer is stored under its key. By arithmetic, 512 in one entry write 138 MB, and a node stops at 256 MB unwritten.
  The entries are committed, so every replica would meet them again at each start. Once an entry's answers reach 1 MiB,
  its remaining commands, bids apart, now get `outcome_unknown`. The crash itself was not reproduced; the test checks
  the bound.
- Anyone may ask for a page of lots of up to 512 KB, and an owner answered all confirmed reads in one turn. Long
  answers now get 512 KB for each round of confirmation, so bids and heartbeats pass between them. Short reads still
  queue behind them.

## A move that never ended

A node that reports but cannot catch up held the only move slot of a cluster under eight nodes, so a dead node's
replicas were never rebuilt. A fixed deadline would instead cancel a large shard's slow copy for ever. So a move gets
two minutes, doubled each time that shard stalls. After that it frees its slot and goes to another node if there is
one, and the stalled node gets no replicas for five minutes. Both cases are tests.

## Bids cut off by a rolling restart

A stopping gateway ignored whatever followed its close frame, and no timing of that frame avoids a bid already on the
wire. It now sends bidders `reconnect` and serves them for one more second; the load tool opens its next stream before
leaving the old one. `gavel restart` also went on as soon as a ledger node had caught up, and so handed shards to a
process that was still warming up. It now waits, which makes it slower.

`gavel load steady`, 12 sales, 500 bids a second, 3 ledgers and 2 gateways, one run each. The machine was shared, with a
load average of 40 to 115, so the times cannot be compared across rows.

| | Restart took | Attempts with no answer, then retried | Receipt p99 without, with a restart |
|---|---|---|---|
| Before | 46 s | 1,034 of 30,000 | 108 ms, 387 ms |
| After; the bids ended before the gateways' turn | 72 s | 0 of 30,000 | 14 ms, 11 ms |
| After | about 90 s | 30 of 42,500 | not run, 17 ms |

The last 30 were all HTTP requests that failed within a millisecond while their gateway was down; no balancer stood in
front. No bid on a stream was cut off. Part of the gain is the load tool's: it now also honours `Connection: close`,
and leaves a gateway that closed an idle connection. A client that ignores `reconnect` is cut off as before.

## Smaller ones

- `/v1/cluster` gave any house's staff each shard's counts of sales and lots, which for a shard with one sale describe
  that sale. They are now given only for shards that hold no other house's sales.
- `gavel vouch` did not say that the lost node's folder must be emptied.
- The witness was named after the data folder's path alone, so a node that came back to a folder it had left trusted
  the old disk. [witness.md](witness.md) has the fix.
- A replica far behind applied its whole backlog in one turn, which could have overrun the database's buffer at every
  start. It now waits for the database, and lets appends go until it has caught up. This was not reproduced.
- A bidder outbid while away gets no notice. The page already shows it, from the first state and from the bidder's own
  list, and a test now holds it to the first of these.

## Left for later

Three more were left at first, and have since been fixed: [a sale missing from its house's list](sale-lists.md),
[invoices of any length in one message](invoices.md), and [HTTP with no rate limit](request-rates.md).

# A second reading

It covered everything since fad1142: link threads, the backlog, second links, staged imports, heirs, pacing, TLS, slow
disks and stamps by arrival.

## A few hundred sockets could stop a sweep

The pacer waited for a ping for as long as that client's shortest round trip, but sized its window by the usual one. Seven
samples in a row fill the smallest window. So some 224 neighbouring sockets whose first pong had taken 20 s held up every
watcher on the lane for 20 s, and they needed no token. The pacer's tests had missed it because all their clients were
equally far away.

Giving up on a ping after the usual round trip would end the stall. But a run of far clients would then never be measured,
and would cost 50 ms for every window for good. Instead the window is at least what the nearest ping in flight needs.
`PacerTest` failed before the change. It was not reproduced over real sockets.

## A sale could vanish from its own house's list

A claim by a second house rewrote the sale's record, and indexed it for that house only, trusting the first house's entry
to be there already. But a copy of the directory pulls only each record's newest revision, and lists are served from a
copy. After a restore, or under a directory owner that had joined or lagged, the real house lost the sale from its list.
The index now follows from the newest record alone. The price is that a claim moves the sale to the end of the list.

## The load tool had stopped seeing lost bids

Once a copy of a bid was answered, silence from the first gateway left no trace. That is right for the bidder, and wrong
for a test: a gateway that dropped bids during a failover would have passed "no errors". Such attempts are now recorded as
`overtaken`, a run waits for them, and only `kill-gateway` allows any. With one gateway of two frozen for 7 s, 366 attempts
in a run of 2,400 bids were of this kind. There were none in one run each of `kill-owner`, `pause-owner`, `kill-gateway`,
`no-quorum`, `kill-owner-closing` and `flood`. A 5xx that is not JSON also has its own code now, since `kill-gateway`
forgives `disconnected`.

The outside checker had likewise come to accept any first version for a lot, for the sake of restored clusters. It must
be exact again.

## Other changes to the tests

| Change | Verdict |
|---|---|
| The simulator asks no owner of a shard that the directory gave up | It hides no loss. Only an unformed shard is given up, only a formed one gets a sale, and every lot must still close and settle |
| Imports, silent drops and slow disks joined the simulator | Three actions in 200 went from reads to imports, and bids kept their share. All 20 planted bugs were still caught, the slowest at seed 597 of the 5,000 allowed |
| The outside check of time given back was widened twice | The check is new, and the older one, that an outage sells nothing, is unchanged. It catches time withheld after a silence of 4 s or more, but not an error of up to 3.5 s in the amount. It skips a short gap that has another within 2 s, and does not count how often. The exact amounts rest on `GapsTest` |

## Old and new side by side

- **Replay.** The rules' tests at fad1142 were run with every entry, answer and a hash of the store written down, and the
  record was replayed through the new rules: 480,048 entries on 1,316 stores. Stores of 3,000 keys or more were compared
  by their answers only. Two stores differed, both at one command whose damaged bytes happened to spell the new
  `import_step`, which no gateway of that version sends.
- **Rolling upgrade.** A cluster at fad1142 was restarted node by node into the new code under 200 bids a second. There
  was no violation or unanswered bid. Twelve attempts of 14,000 bids lost their connection and were retried.

## Is `overloaded` honest?

The simulator's load is far below the backlog's limits, so it does not test the new refusals. It was run once with them
shrunk: one command a batch, two entries in flight, three commands waiting, 8 ms of patience and a router's window down to
one. Only the check that bidders see no error was switched off. In 2,500 seeds owners refused over 725,000 commands, and no
other check failed, including the one that a bid told "not recorded" is not.

## Seen and left alone

All of these come from reading, and none was measured.

- Clients that answer pings promptly and then stop still cost a sweep 50 ms for each window of samples, which is 224 or
  416 neighbouring sockets. That patience is what lets an overflowed queue drain.
- A follower that is behind the commit gets two appends of 256 KB in each round trip. Across 60 ms that is under 9 MB/s,
  so above that rate of writes it would not catch up until the load fell.
- The simulator has no link threads, and `gavel up` gives a ledger one only on a large machine, so a small machine's tests
  meet them only in `transport`.
- A link thread blocks while its ledger's loop is 4 MB behind, which Netty advises against. It is the back-pressure, and
  the loop never waits for a link thread, so they cannot deadlock.
- A sync thread that is starved of CPU looks like a slow disk, so that rule could cost a saturated owner its shards.
- A long invoice is read in parts, so an adjustment made meanwhile may show in later lines only. Its totals always match
  its lines.
- Certificates are DER written by hand, [to spare a restart the loading of a library](link-security.md).

# A third reading: the changes to fault tests

These had been checked only by whoever made them. Each was compared with the test at fad1142.

| Change | As strict as before? |
|---|---|
| `overtaken`, and counting every attempt (f86dcf0, as at 8f633ec) | Yes. An attempt that was `disconnected` at fad1142 is now that or `overtaken`, and both count as failed. Only `kill-gateway` allows the second, and it already allowed the first. A request is not over until all its attempts have ended, a 5xx that comes after a copy's receipt keeps its code, and the checker compares the bytes of every answer, a copy's too |
| `error_page` | Yes wherever a fault limits the errors: none allows it. Slightly looser elsewhere. A 5xx that was not JSON used to make the worker's parser throw; in a run with no fault, or with one that sets no limit on errors, it is now counted in `errors` and retried, as a 500 in JSON always was. It counts as "may have been recorded", which is all that a balancer's page can mean |
| `DISK_SLOW` | Yes. No check or limit changed, and it is among the faults under which `NO_ERROR` must hold. It takes about one fault in 22 from the others, and reshuffles the seeds; the planted bugs were run again after it |
| `SlowDiskTest`, `SyncRaceTest` | New, and they replace nothing. The first holds both directions: a slow owner goes within 2 s with no error, and equally slow disks change no token in 20 s. It shows that suspicion ends, but not that the node then gets a shard back. The second would pass with any multiple from 5 to 16 in place of 6, and never calls `reset` |
| ZGC in the load tool's workers for runs of over 30 s (f80a995) | Yes. No workload, check or limit changed, and a worker's stalls are still in the times and still reported. Latencies of long runs from before and after it cannot be compared |

`SlowDiskTest` was also run against broken code. With the slow-disk rule off and bids stamped as they leave the queue, the
two tests of those things failed on all six seeds. With a multiple of 0, so did the test that nobody is replaced.

Two figures read better than they did, though no verdict rests on them. `errors` leaves out `overtaken`, and so does the
sum in `bench/scale-out`. And `longest_gap_ms` and the receipt times now include the help of a copy after 700 ms.

The simulator sends an import's steps one at a time. Since 7be6ec3 a gateway keeps four in flight, so `ALL_OR_NONE` covers
the ledger's side of that but not the gateway's.

# A newcomer's install

At 3b5da73, as a user who is not root, on two cores, with an empty Maven cache and a JDK 17 first on the path. Only the
port differed from the README, and `mvn verify` was not run.

| Step | Result |
|---|---|
| `./gavel up` in a fresh clone | Built and printed its links in 67 s; Ctrl-C left no process |
| `./gavel load hot-lot --fault kill-owner` | No violation, error or unanswered bid. With everything on two cores, bid-to-screen p99 was 3.0 s |
| The release archive, unpacked in a folder with a space in its name | The same run was clean, at 1.1 s, and the walk-through with `curl` gave the documented answers |
| A busy port, no JDK 25, a second `up` | One line each, and status 1 |

One flaw was left: `up --detach` prints a `gavel down --dir` command without quoting the folder.

`error_page` has since been made a violation in every run, so it fails a run wherever the parser's exception used to.

# A fourth reading

It covered eb16b56 to efc11a8: snapshots as table files, fetching ahead, short holds in outages, retries one at a time,
direct TLS writes, filters and the class archive.

## Searches could depose an owner

An owner spread its reads over turns by the size of their answers. A search reads up to 2,000 lots and may answer with
none, so all that were waiting ran in one turn, and they need no token. Slow reads now get 5 ms of a turn. Lists also
have their own queue, because first states and settlements had been waiting behind them. Counting the records read would
not depend on a clock, but every query would have to report them, and a cold disk would still go unnoticed.

500 connections asked for one list of a 5,000-lot sale for 6 s, while one client bid and another read a single lot. It
was a local cluster on a shared machine, and one run each.

| The list | Code | Bid, median | Read of one lot, median | Fencing token |
|---|---|---|---|---|
| A search that finds nothing | efc11a8 | 1,375 ms | 1,291 ms | From 2 to 13 |
| | With the 5 ms | 12 ms | 980 ms | Unchanged |
| | And two queues | 12 ms | 11 ms | Unchanged |
| Pages of 1,000 | efc11a8 | 30 ms | 2,058 ms | Unchanged |
| | With both | 20 ms | 18 ms | Unchanged |

The pages themselves waited about as long as a gateway does, so their share of 503s swung: none of 1,906 before, and
379 of 1,922 and 1,280 of 1,708 in the two later runs. An owner still reads a list for which the gateway has stopped waiting.

## A fetched snapshot could outlive its sender

A replica that waits for an absent member fetches a snapshot and holds it, without reporting it in surveys. If the sender
was then lost, and an operator vouched for a disk that lacked its commits, the holder installed it under the new owner and
acknowledged entries that the owner never had. The owner stopped on that invariant. It takes two lost disks of three.
`RepairTest` failed so on all three seeds.

A held snapshot is now dropped after 5 s without a chunk from its sender. Installing it at the vouch would save its
receipts, but nodes are vouched for one by one, and the others can elect an owner first. A vouch within 5 s of the loss
could still meet the snapshot: at 0.5 and 1 s the owner stopped, and at 2 s the shard was not whole 10 s later.

| Option | Verdict |
|---|---|
| A shorter wait than 5 s | Narrows the window, and the sender repeats itself only every 0.5 s. Not built |
| Install only the present leader's snapshot | Throws away the one fetched from a follower during an outage. Not built |
| Wait for the sender's next chunk | Adds up to 0.5 s, and a chunk does not say which start of the node sent it. Not built |
| Install on hearing from the same start of the sender (chosen) | Costs a heartbeat, or a tick and a round trip. Another start's message drops the snapshot, as does 1 s without an answer |

## Smaller ones

- The JVM ignores a class archive that is cut short, but one with a run of zeros crashed `gavel token` with SIGSEGV. A
  power cut could leave that, just when `status` and `vouch` are needed. The launcher now syncs it before the rename.
- The staff's list of sales showed no ids, so sales with one title looked alike.

## Checked, and sound

| What | Result |
|---|---|
| Ledgers at fad1142 and 2b092ab side by side, with a million lots and 500 bids a second. Four wipes, snapshots from new to old and from new to new, and a kill with table files half written | 30,000 bids with no error or violation; the longest gap was 114 ms |
| The same at e7992d8, with 13 snapshots from old to new, and then the rest of the rolling upgrade | 20,000 bids with no error or violation |
| 196 altered copies of a CSV catalogue, a workbook and a list of bidders | None was misread. Each refusal named its cause |
| A fresh clone, as a user who is not root, on two cores, with an empty Maven cache and a JDK 17 on the path | `up`, on another port, `load hot-lot --fault kill-owner` and Ctrl-C worked. `mvn verify` passed in 4 min 53 s at 34b1346 |
| The release archive, in a folder with a space in its name | The walk-through with `curl` gave the documented answers, and every linked page was there |
| A busy port, no JDK 25, a second `up` | One line each, and status 1 |

## Seen and left alone

- A node that restarts in the middle of a snapshot waits 5 s, until the sender gives up the old stream.

## Two that were left, and then fixed

**A sweep's TLS record could overtake the reply to a key update**, if that was waiting in Netty on a full socket. A test that sends
20 key updates with each ping, and stays 150 pongs behind, got `bad_record_mac` in three runs of four with the JDK's TLS. It never did with
BoringSSL, which is used wherever it loads. Asking Netty before each write would bring the pipeline back into the sweep, so a stream asks
after each read and each blocked write, which is when such a reply can be waiting.

**The bidder's Closed tab kept its first list.** This was noticed above 2,000 lots, but a sale of 100 had it too, for any lot that the
page was not watching. The tab now asks the gateway each time it is pressed. Both browser tests failed before.
