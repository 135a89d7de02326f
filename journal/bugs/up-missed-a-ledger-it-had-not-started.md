# `gavel up` missed a ledger that it had not started

**Found by** a separately run test of the operator's tools.

**How it showed.** After a restore, `gavel start` launched a ledger on its old disk, and `gavel up` the rest. That ledger stopped to set its folder aside, and `up` said "Gavel is up" without it.
Ctrl-C while `up` restarted such a ledger printed a stack trace.

**Cause.** `up` watched only the nodes that it had launched. A launch adds a shutdown hook, which Java refuses during a shutdown.

**Fix.** `up` restarts any of the cluster's ledgers that stops for that reason while it waits. A launch during a shutdown ends with one line.

**Test.** None in the gate, since both depend on which process is quicker. The finder's script was run again.
