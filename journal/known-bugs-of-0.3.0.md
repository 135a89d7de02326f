# What became of each known bug and lead

A review of 0.3.0 listed the weaknesses that the project's own records admitted, and separately run tests ended with leads that they had no time for.
This is where each stands. What those tests showed outright is in [bugs/](bugs).

## Fixed

| What | Where it stands |
|---|---|
| A vouch sold a booked lot twice | [vouch sells twice](bugs/vouch-sells-twice.md) |
| A lost node returned; two processes had one name; a moved node returned to its disk | [lost node returns](bugs/lost-node-returns.md), [earlier life of a node](bugs/earlier-life-of-a-node.md) |
| The receiver lost bookings | [receiver loses bookings](bugs/receiver-loses-bookings.md) |
| A start could tear the log's last frame | [start could tear last frame](bugs/start-could-tear-last-frame.md) |
| Saves of the terms crossed; a list put back an old limit | [terms saved over each other](bugs/terms-saved-over-each-other.md), [old limit put back](bugs/old-limit-put-back.md) |
| A fourth gap, a dead link, an unknown lane, an unheard owner, a lane far behind | [fourth gap gives nothing](bugs/fourth-gap-gives-nothing.md), [dead link to owner](bugs/dead-link-to-owner.md), [lane unknown to owner](bugs/lane-unknown-to-owner.md), [lots sold with no gateway](bugs/lots-sold-with-no-gateway.md), [lane given up on](bugs/lane-given-up-on.md) |
| Slow disks ended a lot unseen | [lot ends before price is seen](bugs/lot-ends-before-price-is-seen.md) |
| Versions, tokens and ids repeated after recoveries | [counts repeat after recovery](bugs/counts-repeat-after-recovery.md), [old books confirmed twice](bugs/old-books-confirmed-twice.md) |
| An invoice was no one moment's view | [lot on two invoices](bugs/lot-on-two-invoices.md) |
| Three edges of imports | [import held up a pause](bugs/import-held-up-a-pause.md), [edits during an import](bugs/edits-during-an-import.md), [slipped lot shared its end](bugs/slipped-lot-shared-its-end.md) |
| A dead member held back an upgrade | [upgrade held by dead member](bugs/upgrade-held-by-dead-member.md) |
| Slow time after a suspend | [countdown slow after suspend](bugs/countdown-slow-after-suspend.md) |
| A recovered close bore the backup's time | [recovered close before its end](bugs/recovered-close-before-its-end.md) |
| `overloaded` from a frozen owner | [overloaded from frozen owner](bugs/overloaded-from-frozen-owner.md) |
| Unapplied entries and waiting commands could fill a heap | [idle entries fill heap](bugs/idle-entries-fill-heap.md), [large saves fill queues](bugs/large-saves-fill-queues.md) |
| A far follower never caught up; a slow move blocked repairs | [snapshot after snapshot](bugs/snapshot-after-snapshot.md), [slow move blocks repairs](bugs/slow-move-blocks-repairs.md), [voter never caught up](bugs/voter-never-caught-up.md) |
| A conflict left a settlement pending | [settlements stuck in silence](bugs/settlements-stuck-in-silence.md) |
| A shard that was given up asked for votes for ever | [abandoned shard never rests](bugs/abandoned-shard-never-rests.md) |
| Late pongs, floods of lists, many watches, a rush on a catalogue | [late pongs delayed other lots](bugs/late-pongs-delayed-other-lots.md), [crowd starved other sales](bugs/crowd-starved-other-sales.md), [watches stop shard](bugs/watches-stop-shard.md), [catalogue rush](bugs/catalogue-rush.md) |
| A restore revived links; providers' order; a guessable secret | [restore revives link](bugs/restore-revives-link.md), [provider order](bugs/provider-order.md), [guessable cluster secret](bugs/guessable-cluster-secret.md) |
| Two pauses defeated a lane's dials (seed 33630) | `DefeatedDialsTest` |
| A key signed before it was published; a scanner spent a link; a second tab | [bid refused for missing keys](bugs/bid-refused-for-missing-keys.md), [scanner spent a link](bugs/scanner-spent-a-link.md), [second tab abandons a bid](bugs/second-tab-abandons-a-bid.md) |
| A cut leader saw "won"; sequences counted across houses | [standing guessed from prices](bugs/standing-guessed-from-prices.md), [sequences count across houses](bugs/sequences-count-across-houses.md) |
| Vanished phones, full lanes, details of HTTP, the OpenAPI document, the pages' layout | [vanished clients kept their places](bugs/vanished-clients-kept-their-places.md), [pages filled a lane](bugs/pages-filled-a-lane.md), [protocol details](bugs/protocol-details.md), [openapi did not generate](bugs/openapi-did-not-generate.md), [price pushed off the screen](bugs/price-pushed-off-the-screen.md) |

## Fixed in part, and the rest is a known issue

| What | Where it stands |
|---|---|
| The witness trusted a machine restored with its memory | [restored with its memory](bugs/restored-with-its-memory.md) |
| Bids lay unread in a gateway | [bids wait inside gateway](bugs/bids-wait-inside-gateway.md), [times missed under overload](bugs/times-missed-under-overload.md) |
| Charges rose after a bid | [charges rose after the bid](bugs/charges-rose-after-the-bid.md), [premium rises on waiting bid](bugs/premium-rises-on-waiting-bid.md) |
| Silent misreads of files | [separators and quotes misread](bugs/separators-and-quotes-misread.md), [other encodings read as western](bugs/other-encodings-read-as-western.md) |
| An outage moved lots that were not due | [outage moved lots not due](bugs/outage-moved-lots-not-due.md) |
| Retries differed across an upgrade | [retries across 0.2.0](bugs/retries-across-0.2.0.md) |
| An import held up its sale | [import held up closes](bugs/import-held-up-closes.md), [import held up a pause](bugs/import-held-up-a-pause.md) |
| Strangers' streams and connections had no limit | [strangers made turns long](bugs/strangers-made-turns-long.md), [strangers fill connections](bugs/strangers-fill-connections.md) |
| An altered backup restored; staff had no cap | [altered backup restored](bugs/altered-backup-restored.md), [staff had no cap](bugs/staff-had-no-cap.md) |
| Checks were loosened or missing | [What they had hidden](loosened-checks.md) |

## Argued to have no fix

| What | Where it stands |
|---|---|
| A restore loses what came after the backup | [One recovery](one-recovery.md) |
| Most of a shard's clocks are wrong | [one slow clock sets time](bugs/one-slow-clock-sets-time.md) |
| A shard waits for a lost minority after reboots | [Why it waits](waiting-for-a-minority.md) |

## Open, with no fix tried

| What | Where it stands |
|---|---|
| Sales that 0.1.0 placed for the wrong house are not listed | [Fixed in 0.5.0](previous-release-only.md#two-leftovers-of-old-data) |
| A private client chooses its rate key | [forwarded address forged](bugs/forwarded-address-forged.md) |
| One token cannot be revoked | That would be a feature |
| Late errors, prices and failovers under overload; small nodes cannot own a hot lot | [times missed under overload](bugs/times-missed-under-overload.md). The runs on separate machines and at 1,000 nodes were not repeated |
| Owners change under many large imports | Did not show at `0afc140`, in one run each of 40 files of 2 MB and of 400,000 overdue lots |
| Gaps in the rule for slow disks | A 190 ms disk gave no error in the simulator. With every sync over 1 s owners kept changing, which is [fixed](bugs/no-election-on-slow-disks.md). The other two were not tried |
| A rolling restart cuts off a bid in 200,000; a backlog of closes slows live bids | At `0afc140`, a restart under 70,000 bids cut off none, which is too few to tell. Bids beside 200,000 timers had a p99 of 625 ms, much as before. Each is answered late, not wrongly |
| Dead runs and long silences of earlier builds, never explained | They did not recur. The benches now keep error output |

## Did not show

| What | Where it stands |
|---|---|
| Repaired replicas of five did not count | The longest gap was 0.7 s, on real processes with small shards |
| A collapse after an outage at half capacity | It caught up in 5 s, in one run at 17,644 bids a second |
| 20,000 watched closes were 3.9 s late | 2.0 s, in one run. The heap's growth was [idle entries fill heap](bugs/idle-entries-fill-heap.md) |
| `up --detach` prints a folder unquoted | No, by reading: `ClusterFolder.command` quotes it |

## Leads that suggested a loss or a wrong answer

| What | Where it stands |
|---|---|
| A stuck copy is recorded after its twin's 404 | Real: [overtaken copy recorded](bugs/overtaken-copy-recorded.md) |
| A resent import is told `importing` though it was saved | No, by reading: a key is looked up before the wait |
| A partial file's `1.1` overwrites lot `1.10` | Refused: [respelt consignor](bugs/respelt-consignor.md) |
| A hand-over to a node that no lane knows; a pause revives a lot; a key is shared by a bid and a registration | Real: [hand over forgets gateway](bugs/hand-over-forgets-gateway.md), [pause revives ended lot](bugs/pause-revives-ended-lot.md), [bid and registration shared a key](bugs/bid-and-registration-shared-a-key.md) |
| Half-closed clients, the receiver's first address, a throwing listener, `Retry-After`, U+FFFD and emoji | Real: [half closed client got no receipt](bugs/half-closed-client-got-no-receipt.md), [webhook first address only](bugs/webhook-first-address-only.md), [throwing listener stopped the pulse](bugs/throwing-listener-stopped-the-pulse.md), [clients retried wrongly](bugs/clients-retried-wrongly.md), [ids out of reach](bugs/ids-out-of-reach.md) |
| Balances past 2^63 give 500 | Real, and fixed. A sale's summary leaves out totals that large |
| Imports during a backup, a move or an upgrade; I/O errors; five replicas under power cuts; overload at the owner | Each held in one run. The power cuts dropped only the log's write in hand |
| Two old nodes form a quorum and return after a restore | Shown, and [fixed](bugs/later-shards-revived-after-restore.md) |
| A refused watch stays at the owner | No, by reading: only a confirmed watch takes room |
| HAProxy with TLS, keys fetched over HTTPS, renewing certificates | Held under load at `0afc140`, in one run each |
