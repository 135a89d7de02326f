# Packs and logged absences, tested apart from their author

A separately run test read both protocols, and tried them on real processes with `testing/recovery-drills/past_sales.py` and `absences.py`.
Each event ran once or twice on four cores of an overloaded machine, so the times show little.

## What broke

**Replacing disks in turn lost a past sale.** A replica votes before it has its packs, and only the status said so. Kubernetes' rollouts and its disruption budget read `/readyz`, which passed.
With no archive, `replaced-disks` emptied each of three ledgers as soon as the last was ready. The cluster went on, and 27 of a 15,000-lot sale's 30 pages got 503, with no copy left. An archive has a pack only from its next snapshot on.

| Option | Verdict |
|---|---|
| Say in the manual that the status must be healthy | It did, and a kubelet cannot read that |
| Vote only with the packs | It undoes the design |
| **Fail `/readyz` until they are copied** | Chosen. The node still votes and serves, since the ledgers' Service publishes pods that are not ready |

The node's notes also followed readiness, and now follow voting alone.

**A vouch dropped bookings whose sale's packs were missing.** The owner gave up on the revival after 500 ms, and logged the booking all the same. It was refused as "Booked but not restored", and the vouch went on to end the hold.
So an adjustment or a re-offer that only the books had would have been left out. The owner now refuses the whole request, which the command repeats for 30 s. This was found by reading, and shown in `PastSalesTest`.

## What held

| Event | Result |
|---|---|
| `kills`: nodes are killed while sales retire, and while old keys revive them. The sales have conditions, a sealed book and charges | 90 pages, 45 keys' answers and a feed of 1,537 events were the same. A webhook that had refused everything got it all, a resend booked nothing, and an erased name left the next backup |
| `kills-upgraded`: the same on data made by 0.6.0 | The same |
| `restores`: a restore of a restore, both with the packs hidden. Then one from the last cluster's snapshots alone | Meanwhile reads got 503, and a backup and bookings were refused. Afterwards 60 pages were the same but for versions and cursors |
| `replaced-disks`, once mended | Every page was the same |
| `large-revival`: 15,000 lots, 60 MB. Then a drain, the loss of all but the newcomer, and a vouch with bookings | It revived in 4.6 and 7.5 s. No live bid failed, and a sale's receipts, asked for every 0.2 s, were at most 0.51 s apart |
| `empty-disk`, `five`, `rebuild`, `upgrade`, `idle-leave` | Bids went on within 4 s |
| `released`: the hard case, and then the survivor's old disk | It went on, and then waited for the only current disk |
| `store-too` | It waited, and went on 1 s after the store's return |
| `staggered-cut`, with and without an old disk | The vouch paused every sale. After a simultaneous cut it paused none |

No receipt changed, though each sale's last five were not checked where two disks were gone. The timing of `rebuild` is loose, so its reboots may have missed a change of members.

The drills were wrong four times: they searched a backup without unzipping it, compared versions and then cursors across a recovery, and kept a bidder on one key through a vouch's pause.

## What remains

- A shard that has lost a pack for good has no way to give it up. It stays unhealthy and unready, retires nothing, takes no backup, rebuilds no replica, and refuses that sale's bookings.
- Nothing shows when a restored cluster's own folder first has every pack, which is when the lost cluster's may be deleted.
- Not tried: the archive's expiry, which was only read; S3; streams on a sale whose packs are missing; cut links, for which pauses stood in.
