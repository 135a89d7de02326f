# A restore onto mixed releases split the directory

**Found by** a separately run test of operations.

**How it showed.** The ledgers were lost in the middle of an upgrade, and came back as one of 0.6.0 and two of 0.5.0. The restore succeeded and the status was healthy, but the directory's replicas numbered their facts differently for good. A bar was later confirmed and then lost.

**Cause.** All voters of a shard are meant to load the same bytes, but each builds the directory by its own release's rules.

**Fix.** The command refuses a node of another release than its own, before the seal and again before it orders the loading. The plan has the format too, so a node that is upgraded in mid-restore, or is given a plan by an older command, refuses it.

**Test.** `ArchiveRefusalTest.aNodeLoadsNoPlanOfAnotherRelease`.
