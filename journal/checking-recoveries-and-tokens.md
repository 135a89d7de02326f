# Checking 0.7.0's recoveries and tokens

A separately run test tried these fixes on real processes, by the manual, and mixed with built copies of 0.5.0 and 0.6.0. Its scripts are in `testing/recovery-drills/`.
Each ran once or twice on four busy cores, so they judge answers and not times. `renewal.py` and `tokens.py` have three ledgers, and the others one.

| Script | What it did | Result |
|---|---|---|
| `rehearsal.py` | Restored a copy of 0.6.0's archive with the real secrets and `--accounts`, while the real ledger was frozen. Sold lots there, and killed its ledger | The house's receiver, its webhook and the bundled receiver took nothing, and the real cluster went on settling |
| | Lost the real ledger with a charge in flight, restored with `--call-houses`, and killed it again | Four lots, each booked once |
| `charged_in.py` | Moved a house's books under 0.5.0 with a charge pending, and upgraded twice | `accounts_unknown` until `charged_in`, which outlasted a kill. A resend listed both lots. No lot was in two systems |
| | Re-offered a lot twice while the receiver refused the first | The second void waited |
| | Repeated 0.5.0's keys for ids with spaces | The same bytes, and 400 under a new key |
| `held_house.py` | Restored 0.6.0's backup with one house held | Another house got `recovering`, also after a kill, and then `sale_id_taken`. A token that was revoked after the backup got 401, and so did an old link. **A revocation's key got a new answer** |
| `renewal.py` | Renewed with the store down, lost two ledgers, and vouched | The hold ended, and each lot was booked once. On 0.6.0 the vouch had not succeeded when the run was stopped at 110 s |
| `tokens.py` | Rolled from 0.6.0 with a provider | Its admins needed `staff=yes`. Revoking everyone got `upgrading` in mid-roll, and ended nothing |
| | Sent 10,300 revocations, 128 at once | 10,009 and 10,044 were taken. The cap outlasted a kill, and a retry passed it |
| | Revoked everyone while a thief kept issuing admins and links, and a gateway was frozen | All 40 sampled tokens got 401 at both gateways and the receiver, also after every process was killed. A gateway's and the receiver's heap each fell from about 10,000 entries to 2 |
| `cut_gateway.py` | Sent a revoked token's 80 bids across the end of a cut, for each kind of revocation | None counted |
| `set_ups.py` | Gave `--notes` a path that cannot be written. Stopped a balancer's checks while probes went on | The status named the ledger until it could write. The lot stayed open, the status and log said why, and it closed when the checks returned |

Without a kept script:

- Beyond loopback, `gavel init` refused a ledger with no archive until given `--no-archive`. A `--witness` on ext4 was refused.
- A gateway that heard the ledgers 200 ms late gave pongs 2 ms behind, where 0.6.0's were over 200. All three bids with 150 ms left counted.
- A gateway and a receiver of 0.6.0, which cannot read a restore's revocation, answered 503 beside the restored cluster.

## What broke

**A restore deleted the backup's revocations.** [That is mended](bugs/restore-lost-a-confirmed-revocation.md). Three things are not:

| What happens | Why it stays | Test |
|---|---|---|
| A rehearsal that is given the real `--accounts` charges there, if that receiver is not the bundled one and ignores `Gavel-Cluster` | Gavel cannot tell a spare receiver from the real one. To hold it back until `--call-houses` would leave no way to rehearse with a spare. It would also stop, at the upgrade, a real cluster that was once restored without that word. This was reasoned, and not built | `rehearsal_charges_own_receiver.py` |
| Revoking everyone lets a revoked bidder back in, if their provider sends no `iat` | Keeping those revocations would undo the cap, and refusing such tokens would shut the provider out for good. A bar holds | `RevocationFeedTest` |
| An admin's session from 0.6.0 still works, though its provider lacks `staff=yes` | Nothing in it names the provider. Revoking everyone ends it | `tokens.py` prints it |

## False alarms

- A real restore left its newest lot unsettled. The script had not pinned the new id at the bundled receiver, which the manual asks for.
- A vouch never ended. The script had started no replacements for the lost majority.
- A lot closed behind a dead balancer. Its checks had run for under 10 s, which a gateway does not take for a balancer's.

## By reading

No change in these fixes to how a logged command applies lacks format 6. The order of voids is decided outside the log, and the cap before it.
Two tests had been loosened, `AbsenceTest`'s cut and `DeliveryWindowTest`'s rest. Both have since been made strict again.

## Not tried

A filling disk's `too_large` and the lifting of a bar on it, `gavel ledger --call-houses`, an address that a restore by 0.5.0 lost, open streams during a revocation, and S3.
