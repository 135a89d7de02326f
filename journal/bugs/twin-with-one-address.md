# A second process with a ledger's name and address was never stopped

**Found by** a separately run test of replication.

**How it showed.** A process started on an empty folder with a copy of a running ledger's options. Each made the other unproven over 100 times in 30 s. A graceful stop of a third ledger then stopped every sale.

**Cause.** Every guard told namesakes apart by their advertised addresses.

**Fix.** A greeting carries a number that each process draws at its start. A ledger dials its own advertised address every 3 s. If another process of its name answers, and proves the secret, it stops and says so.

The number could have gone to the peers and the directory. They would then have had to choose, and the first is not always right: a frozen machine that wakes after its host name has moved came first. The address decides both cases.

**What is left.** A process that cannot reach its own advertised address learns nothing.

**Cost.** One handshake in 3 s on each ledger.

**Tests.** `NettyNetworkTest.ofTwoLedgersWithOneNameAndAddressTheOneThatItDoesNotLeadToIsTold`.
