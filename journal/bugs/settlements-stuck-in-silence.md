# A fenced owner retried for ever, and nothing said why

**Found by** a review of the design.

**How it showed.** Only a count of unsettled lots.

**Cause.** A 412 was taken as the routine end of a deposed owner, though each delivery follows a quorum's confirmation.

**Fix.** It is logged, and `gavel status` gives each shard's reason: fenced, a conflict with its id, or the last failure.

**Cost.** None.

**Tests.** `TroublesTest`.
