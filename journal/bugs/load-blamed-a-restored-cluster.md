# `gavel load` reported violations on a restored cluster

**Found by** running the manual's commands in turn: a restore from a backup, and then `gavel load hot-lot`.

**How it showed.** The run reported 84 violations of promises 2 and 6, though every price was right.

**Cause.** The checker began each lot at version 1. After a recovery, versions carry the epoch above their lowest 32 bits, even on new lots.

**Fix.** It takes the epoch from the lot's `lot_created` event, and still demands that the count begins at 1. The same cluster then had no violation. `CheckerTest` has both cases.
