# Starved ledgers dropped each other's handshakes

**Found by** a separately run test.

**How it showed.** Three ledgers started on one core beside eight busy programs. Two were proven only after 51 to 73 s, and nothing was logged. A wait of 22 s in a full-size run had the same shape.

**Cause.** A link that was not open after 2 s was closed and dialled again, which gave the slow end more to do.

**Fix.** Once its connection is made, a ledger allows a handshake 10 s, and logs a dial that runs out.

**Cost.** A stranger that says nothing holds a ledger's socket for 10 s and not 2 s.

**Tests.** `NettyNetworkTest.aLedgerWaitsForASlowPeersHandshakeButNotForEver`.
