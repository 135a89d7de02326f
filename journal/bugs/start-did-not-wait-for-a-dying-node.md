# `gavel up` did not wait for a killed node to let go of its port

**Found by** the gate's restart with many timers, at a load of 175 on 32 cores.

**How it showed.** Every node was killed, and `gavel up` then said that a ledger's port was in use.

**Cause.** A process loses its command line when its first thread ends, and Gavel then counts it as stopped. It keeps its ports until its last thread has ended. The check of the ports allowed 2 s for that. I did not see who held the port in the failed run, but a process made to die slowly gives the same message.

**Fix.** `gavel up` and `gavel start` first wait, for up to two minutes, while the node's last process has no command line but still has threads. A longer wait for every busy port would have delayed the everyday error.

**What remains.** A node that is started by hand does not know its last pid, and still allows 2 s.

**Test.** `LocalClusterIT.startsAKilledNodeWhosePidHasBeenReused`.
