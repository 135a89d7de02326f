# A ledger of 0.3.0 that started during a vouch owned the vouched shards

**Found by** a separate reading, and shown by a separately run test of the core.

**How it showed.** In mid-upgrade, two of three disks were lost. While the vouch waited, one of those nodes was started empty, still on 0.3.0. It became the owner, paused nothing, and gave receipts
that upgraded replicas later turned into `paused`.

**Cause.** A vouch steps a shard to format 3 by its token alone. `FormatGate` looked only at the state and the entries, and the command checks releases only before it begins.

**Fix.** Under a new vouch's token, an older release is sent no entry, snapshot, heartbeat or vote.

**Failed attempt.** At first it was sent nothing at all. A node whose format has not been heard counts as old, and a blank one names its format only after a survey's answer, so the two waited
for each other. Seed 178 of the simulator found that.

**Cost.** The shard waits until that node is upgraded.

**What was left,** found by a separately run test of the fix. If both old nodes return with their disks, against the runbook, they are a quorum by themselves. They learn the vouch's token, sell unpaused, and the
upgraded node applies their bids as `paused`. Refusing their entries has not been tried. It would not stop their receipts, since 0.3.0 cannot be changed, but the status would no longer say healthy.

**Since 0.5.0,** a ledger of 0.3.0 [cannot link at all](../previous-release-only.md), and this fix has been deleted.
