# Journal

One file for each design decision: the problem, the options with their numbers, what was chosen, and the wrong guesses.
Figures here are as they were on the day. The current ones are in [docs/performance.md](../docs/performance.md), and the
designs that lost are in [experiments/](../experiments). The builds between 0.1.0 (`fad1142`) and 0.2.0 entered the history as one
commit, `1a6cd07`, so their hashes here only tell them apart.

## The log

- [Writing the Raft core](own-raft.md)
- [The log beside two Raft libraries](raft-libraries.md)
- [Recovering from empty and old disks](disk-recovery.md)
- [The witness is one random number](witness.md)
- [Fast failover](fast-failover.md)
- [Quiet shards](quiet-shards.md)
- [Needless elections on a saturated machine](saturation.md)
- [Catching up](catching-up.md)
- [A slow disk, and bids that queue behind it](slow-disks.md)
- [The log: segment files or RocksDB](log-storage.md)
- [A log that can always be read back](log-safety.md)
- [Logs that an older build left unapplied](old-logs.md)
- [Reading every change for its effect on format 4](format-4-beside-0.5.0.md)
- [New rules for an old log](rule-formats.md)
- [What a vouch may skip, and what it must outrank](vouching.md)
- [Lives: peers remember what a witness cannot](lives.md)
- [Why a shard waits for a lost minority after reboots](waiting-for-a-minority.md)
- [A node that was long away must be proven again](absences.md)
- [A logged absence](logged-absence.md)
- [Which waits beside an absence could go](waits-beside-an-absence.md)
- [What a lost cell still waits for](what-a-lost-cell-still-waits-for.md)
- [What no rule can fix, even by waiting](what-waiting-cannot-fix.md)
- [A restore and a vouch are one recovery](one-recovery.md)
- [Shard time comes from a quorum of clocks](shard-time.md)
- [No lot closes by a time that most clocks dispute](disputed-time.md)
- [A cluster has an id](cluster-id.md)
- [The guards against a second history](second-histories.md)
- [Only the previous release may run beside this one](previous-release-only.md)
- [Where a recovery cannot know, the charges wait](held-charges.md)
- [Recoveries that stay open](recoveries-that-stay-open.md)
- [Bounding the work of an entry, and of a turn](bounded-work.md)
- [Very many sales at once](many-sales.md)
- [Finished sales leave the path of running ones](past-sales.md)
- [The cold store, and deleting](cold-store.md)
- [Deleting after the clocks jump](clock-jumps.md)
- [A replica that knows no auctions](node-packages.md)
- [What a replica awaits](what-a-replica-awaits.md)
- [A recovery asks what it vouches for](asking-the-shards.md)
- [Reading the past, and proving it safe](reading-the-past.md)
- [A budget for revived sales](revival-budget.md)

## The rules

- [Every command has a key, and the answer is the record](keys.md)
- [Timers in sale time, and outages that fold in lazily](timer-index.md)
- [Closing on time: wait for the gateways, or give time back](closing-on-time.md)
- [Evidence for an end: no count or timeout closes a lot](evidence-for-an-end.md)
- [Leases: which gateways an end waits for](leases.md)
- [Distance is not sickness](distance.md)
- [A house's home](homes.md)
- [Regions on real links](real-links.md)
- [A lease that expires where no word can reach its lane](lapsed-leases.md)
- [A brief wait for a gateway that has no lease](stragglers.md)
- [Ends become final sale by sale](finality-by-sale.md)
- [Staff's commands are dated as bids are](dating-staff-commands.md)
- [What the loosened closing checks had hidden](strict-closing-checks.md)
- [The limits of promise 7](limits-of-promise-7.md)
- [Timing rules in detail](timing-rules.md)
- [Attempts on the limits of closing](attempts-on-the-limits.md)
- [More attempts on the limits of closing](more-attempts-on-closing.md)
- [Binding a bid to what its bidder saw](bids-bound-to-what-was-seen.md)
- [Striking a bid](striking-a-bid.md)
- [After the hammer](after-the-hammer.md)
- [Clients' bids](clients-bids.md)
- [A sale's life](a-sales-life.md)
- [Lots priced by the piece](pieces.md)
- [Lots that extend together](closing-groups.md)
- [What belongs to a house](house-records.md)
- [The books name every receiver](hand-overs.md)
- [Searching a catalogue](search.md)
- [Watch lists](watch-lists.md)
- [The event feed and webhooks](event-feed.md)
- [Writes that name what they were based on](revisions.md)
- [Maximums of bidders who may no longer bid](barred-bidders.md)
- [Budgeting memory in bytes, for the whole process](memory-budgets.md)
- [What one bid costs the rules](bid-hot-path.md)
- [Delivering a settlement once](settlement-delivery.md)
- [Jitter in retries, and a start's sync](retry-jitter.md)
- [Reading a house's spreadsheet](reading-spreadsheets.md)
- [An import uses every cell, or is told to skip it](unknown-columns.md)
- [A catalogue is one entry](large-entries.md)
- [Staging an import, and committing it with one record](staged-imports.md)
- [Importing again changes only what the file says](importing-again.md)
- [Invoices in short reads](invoices.md)
- [One merge for every cell](weighing-cells.md)
- [Imports refuse where they used to guess](refusing-doubtful-rows.md)
- [One description of each command, and layers in the rules](describing-commands.md)
- [Conditions of sale](conditions-of-sale.md)
- [A sealed book](sealed-book.md)
- [Charges by lot, buyer and channel](charge-lines.md)
- [The rostrum's aids](rostrum-aids.md)
- [Other platforms' bids](other-platforms.md)
- [Either/or and "plus one" bids](either-or.md)
- [A real catalogue](catalogue.md)
- [Photographs](photographs.md)
- [One outage, which lasts until bidders can bid again](one-outage.md)
- [A close waits for a jammed door, and only a bid that was kept out moves it](waiting-for-a-door.md)
- [Noticing a dead balancer that makes no checks](lost-bidders.md)
- [A bidder's standing](a-bidders-standing.md)
- [One gate for every kind of file](one-gate-for-files.md)
- [What a file leaves unsaid belongs to the goods](other-goods.md)
- [A sale is made only where its house's changes are](new-sales-await-their-house.md)
- [Dating a waiting bid](dating-waiting-bids.md)
- [Totals across the upgrade from 0.7.0](totals-across-the-upgrade.md)
- [Rehearsing a file of bids](rehearsing-bids.md)
- [Keeping photographs](keeping-photographs.md)

## Gateways and pages

- [One budget for what clients make a gateway hold](client-memory.md)
- [Fan-out](fan-out.md)
- [A sweep needs its own congestion window](pacing.md)
- [Updates: owners push, or gateways pull](push-or-pull.md)
- [Direct links, or a relay tier](relay.md)
- [One owner, 480 links, 200,000 bids in 3 s](busy-owner.md)
- [Only a node's own word makes it an owner](routing-and-failover.md)
- [Accepted bids a second on one lot](one-lot.md)
- [One strict JSON reader, even for bids](bid-json.md)
- [One table of routes, checked against one document](http-routes.md)
- [Tokens verify on the lane, and never wait](tokens.md)
- [Revoking tokens](revoking-tokens.md)
- [A provider's short token, and a page that stays signed in](provider-sessions.md)
- [Who is a client, for a rate limit](request-rates.md)
- [Fuzzing: "never crashes" is too weak](fuzzing.md)
- [Leaving a frozen gateway](frozen-gateways.md)
- [Recovering from long outages](long-outages.md)
- [A lane at the edge of its capacity](busy-lane.md)
- [Flow control](flow-control.md)
- [A quiet sale beside an overloaded one](beside-an-overloaded-sale.md)
- [Gateways that are short of CPU](weak-gateways.md)
- [Input that a lane has left waiting](unread-input.md)
- [A backlog belongs to a house](backlogs-by-house.md)
- [Errands: input that holds no close](errands.md)
- [A crowd reads one catalogue](common-reads.md)
- [A crowd's own reads](a-crowds-own-reads.md)
- [Joined streams, and both cores](joined-streams.md)
- [Arriving](arriving.md)
- [Admitting a crowd](admitting-a-crowd.md)
- [A serving machine dies in a storm](a-machine-dies.md)
- [A close's echo](a-closes-echo.md)
- [What a bidder's screen may claim](bidders-screen.md)
- [A waiting bid is abandoned, not resent or forgotten](waiting-bids.md)
- [Telling open pages that a sale has changed](editions.md)
- [A sign-in link works once](sign-in-links.md)
- [A stranger signs in](signing-up.md)
- [Limits for accounts that cost nothing](free-accounts.md)
- [Leaks that remain under default settings](leaks-that-remain.md)
- [Where a bidder's profile lives](profiles.md)
- [Notices when the page is shut](notices.md)
- [Server time after a gateway's pause](stale-beats.md)
- [The time that pages count down by](countdown-clock.md)
- [Binding a clerk's command at its first key](bound-at-the-first-key.md)
- [Seams in the gateway](gateway-seams.md)
- [One reservation for each call](call-reservations.md)
- [Acting on what was seen, and leaving nothing behind](acting-on-what-was-seen.md)
- [With no directory, a gateway asks the sale's owner who is revoked](revocations-from-the-owner.md)
- [Time for a bid whose token could not be judged](bids-that-await-a-verdict.md)
- [A crowd that waits its turn](returning-crowd.md)
- [Telling a crowd of an outage](out-of-touch.md)
- [Bids go first at a gateway's door](bids-first-at-the-door.md)
- [Why an overloaded lane decided half of its capacity](cheaper-refusals.md)

## Running a cluster

- [The directory is copied everywhere, but only its owner gives orders](directory-copies.md)
- [Placement: two pure functions and a lot of waiting](placement.md)
- [Placement by load: replicas move, not only owners](placement-by-load.md)
- [Hundreds of nodes at once: the founders' one core](joining.md)
- [Whose list a sale is in](sale-lists.md)
- [Changes under load: heirs, cold nodes and gentle stops](changes-under-load.md)
- [Encrypted links with nothing to configure](link-security.md)
- [HTTP that is protected with nothing to configure](http-security.md)
- [Private and durable files](private-files.md)
- [Starting nodes](starting-nodes.md)
- [A restore makes one node, and reads the books first](restore.md)
- [A continuous archive](archive.md)
- [Encrypting backups](encrypting-backups.md)
- [Losing a cell](lost-cell.md)
- [Checking lost cells and homes](checking-lost-cells-and-homes.md)
- [Cells: no node's work grows with the cluster](cells.md)
- [Scaling out](scale.md)
- [Large clusters](large-clusters.md)
- [Containers, packages and metrics](deploying.md)
- [Installing it as a newcomer would](installing.md)
- [Set-ups that were unsafe unless someone had read the manual](safe-set-ups.md)
- [Learning how often a balancer checks](learning-a-balancers-checks.md)

## Speed

- [Measuring bid-to-screen](measuring-latency.md)
- [A load that behaves as the pages do](honest-load.md)
- [The baseline](baseline.md)
- [The first storm meets a cold JVM](warm-up.md)
- [A bid as a flat record](flat-bids.md)
- [Logging a busy node's bids in groups](group-commit.md)
- [Long reads leave the thread that orders bids](long-reads.md)
- [A bid is appended once](appended-outcomes.md)
- [The cost of a bid, beside 0.4.0 and Valkey](cost-of-a-bid.md)
- [The full storm on one machine](one-machine.md)
- [0.5.0 on separate machines](separate-machines.md)
- [The storm, change by change](storm-by-change.md)
- [What a write costs, and what the gateway adds](write-cost.md)
- [Bid-to-screen beside nchan and NATS](peers.md)
- [What TLS and five replicas cost](tls-and-five-replicas.md)
- [Timing every feature](timing-features.md)
- [Restarts and backlogs of closes](restart-and-backlogs.md)
- [20,000 lots due together](mass-close.md)
- [What a ledger keeps resident](resident-memory.md)
- [Ten evenings](ten-evenings.md)
- [Measuring 0.5.0 as finished](measuring-0.5.0.md)
- [Earlier runs](earlier-runs.md)
- [What the fixes of 0.6.0 cost the storm and a failover](cost-of-0.6.0.md)
- [What the restructuring cost](cost-of-making-room.md)
- [What the later changes of 0.7.0 cost the storm](cost-of-0.7.0.md)
- [A rig for throttled machines](throttled-rig.md)
- [A process that only shows prices](broadcaster.md)
- [A page's watches with no object, confirmed at once](plain-watches.md)
- [How a broadcaster's watcher bids](bidding-at-a-broadcaster.md)
- [Broadcasters on separate machines](broadcasters-on-separate-machines.md)
- [A broadcaster's first storm](broadcasters-first-storm.md)
- [Steering pages to broadcasters](steering-to-broadcasters.md)
- [Where the time goes](where-the-time-goes.md)
- [Sharing pages by speed](sharing-by-speed.md)
- [Ways to send a lap](ways-to-send.md)
- [Pages with many busy lots](many-warm-lots.md)
- [One round trip for a close](one-round-trip-a-close.md)
- [Telling a crowd that its clocks have moved](moved-clocks.md)
- [Measuring 0.7.0](measuring-0.7.0.md)
- [What the first fixes of 0.8.0 cost](cost-of-0.8.0.md)
- [Bringing the room back](bringing-the-room-back.md)
- [A small gateway in the storm](a-gateway-in-the-storm.md)
- [Timing the fixes on a bid's path](timing-the-fixes.md)
- [What a page's return costs a broadcaster](a-pages-return.md)
- [A receipt's wait at a broadcaster, and the storm's slowest broadcasters](a-receipts-wait.md)
- [A ledger's thread in a first storm](ledger-in-a-storm.md)
- [From a start to the first receipt](starting-fast.md)
- [Timing each change: an attempt that gave no figures](timing-each-change.md)

## Checking it

- [What the fixes of 0.4.0 cost the storm](cost-of-fixes.md)
- [Checking the Raft core](checking-raft.md)
- [The cluster simulator, and what it found](cluster-simulator.md)
- [Many gateways in the simulator, and sick ones](many-gateways-in-the-simulator.md)
- [The checker and the faults](checker.md)
- [A check from outside](independent-check.md)
- [Checking 0.5.0 from outside](checking-0.5.0.md)
- [Old bugs, tried on 0.5.0](old-bugs-on-0.5.0.md)
- [Checking 0.6.0 from outside](checking-0.6.0.md)
- [Checking 0.7.0 from outside](checking-0.7.0.md)
- [Checking 0.7.0's regions, cells and features](checking-0.7.0-regions-cells-and-features.md)
- [Upgrading to 0.7.0](upgrading-to-0.7.0.md)
- [Checking the last fixes](checking-the-last-fixes.md)
- [A newcomer and 0.7.0](a-newcomer-and-0.7.0.md)
- [Checking 0.7.0's recoveries and tokens](checking-recoveries-and-tokens.md)
- [Checking 0.7.0's fixes to the saleroom](checking-saleroom-fixes.md)
- [Checking the saleroom's aids, other platforms and either/or bids](checking-the-saleroom.md)
- [Checking sign-up and sign-in](checking-sign-in.md)
- [A newcomer's way to a lot, checked](newcomers-check.md)
- [A separate test of the cold store and of deleting](cold-store-check.md)
- [Checking broadcasters from outside](checking-broadcasters.md)
- [Checking the sealed book, charges, conditions and notices](checking-the-sealed-book.md)
- [Packs and logged absences, tested apart from their author](testing-packs-and-absences.md)
- [Rolling from 0.6.0 to format 6](rolling-to-format-6.md)
- [Faults that are common in auction software](common-faults.md)
- [Sick gateways, checked from outside](sick-gateway-drills.md)
- [Two rare alarms from separate checkers](two-false-alarms.md)
- [What the loosened checks had hidden](loosened-checks.md)
- [Stricter checks for 0.8.0](stricter-checks-of-0.8.0.md)
- [A second reading of tests that were changed with their fixes](second-reading-of-changed-tests.md)
- [Finding races in the browser tests](finding-races-in-browser-tests.md)
- [A stricter gate](stricter-gate.md)
- [The alarms that were never traced](untraced-alarms.md)
- [What became of each known bug and lead](known-bugs-of-0.3.0.md)
- [Reading the code against the promises](review.md)
- [Where the manual of 0.5.0 contradicted itself](contradictions.md)
- [Taking chance out of the tests](steady-tests.md)
- [Halving the gate](halving-the-gate.md)
- [Tests that passed with their own fault planted](tests-that-cannot-fail.md)
- [Times that depend on each other](deadlines.md)
- [One meaning for each name, and packages by subject](names.md)
- [Checking the first fixes of 0.8.0](checking-the-first-fixes-of-0.8.0.md)

## Bugs

[bugs/](bugs) has one file for each bug since 0.3.0: how it showed, its cause, the fix, its cost and its test.
