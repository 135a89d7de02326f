# A node that had run elsewhere returned to its old disk as proven, and two processes could share a name

**Found by** readings of the code, and shown on real processes by a separately run test.

**How it showed.** A node moved to another folder and address, and later went back with no reboot between. It elected a lagging
replica, and 10 of 10 receipts were gone. Likewise a second process under a live node's name, on an empty folder, was readmitted and
counted for it; receipts were lost with no disk lost.

**Cause.** These are one bug. A witness knows only what happened on its own machine, and peers believed whoever claimed to be proven.

**Fix.** [Lives](../lives.md). Besides, a node that is pulsing keeps its name against a process at another address, so a second process
disturbs nothing before the directory stops it.

**Cost.** A pulse grows by about 20 bytes for each fellow member. A node that really has moved waits up to 1 s for its old links to go quiet.

**Tests.** `RestoredMemoryTest.aNodeThatRanElsewhereIsNotProvenByTheWitnessThatItLeftBehind`, `PeersTest` and `RecoveryTest`.

**What remains.** A virtual machine that is restored with its memory has the same life. [Its peers usually find it out](restored-with-its-memory.md).
