# Three faults of `gavel leave`

**Found by** a separately run test.

**How it showed.** Two ledgers that shut down 0.5 s apart, beside an absent one, needed a vouch. In format 5 the command and the status called for a reboot that then stopped every shard. And given `--ledger`, the command called its default address instead.

**Cause.** The second ledger waited 3 s for the first, and wrote a release meanwhile. Nothing looked at the format. The command ignored any option, so that it could take a ledger's file.

**Fix.** A node that is shutting down begins no release. Before format 6, the command fails while a member is down, and the status says to reboot nothing. Only a ledger's options are passed over.
This release cannot run beside 0.6.0, so only a cluster that is started on that release's data can be in format 5.

**Cost.** The second ledger still waits its 3 s.

**Tests.** `ServingQuorumTest.twoNodesShutDownHalfASecondApartBesideADeadOne` failed before. `aLeaveIsRefusedWhileNoAbsenceCanBeLogged` and `LeaveOptionsTest` cover the others.
