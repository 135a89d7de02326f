# Starved ledgers dropped each other's handshakes

**Found by** a separately run test.

**How it showed.** Three ledgers started on one core beside eight busy programs. Two were proven only after 51 to 73 s, and nothing was logged. A wait of 22 s in a full-size run had the same shape.

**Cause.** A link that was not open after 2 s was closed and dialled again, which gave the slow end more to do. A starting node also threw away any answer to its first questions that took over 0.5 s.

**Fix.** Once its connection is made, a ledger allows a handshake 10 s, and logs a dial that runs out. That alone gave 10 to 12 s. A late answer to those questions now counts too, which gave 8 to 10 s, in three restarts each.

**Cost.** A stranger that says nothing holds a ledger's socket for 10 s and not 2 s.

**Tests.** `NettyNetworkTest.aServerWaitsForASlowPeersHandshakeButNotForEver` and `ServingQuorumTest.afterAPowerCutNodesBelieveEachOthersLateAnswers`.

**What remains.** The separate test allows 5 s from a ledger's comparison with the archive to its first proof. That now takes 3 to 6 s, so it still fails in about one restart of three. Each ledger has an eleventh of a core there, so this is about half a second of work. After the [later work on starts](../starting-fast.md) it took 8 and 9 s, in two runs of servers that were not prepared, on a full machine.
The log of the second shows long turns in which the node's thread ran for a twentieth of the time, and waited for the core in nearly all the rest. So what is left is computing, and no timer.
