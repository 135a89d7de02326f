# Restarted broadcasters dropped their handshakes with the ledgers

**Found by** a restart of every server at the brief's size.

**How it showed.** The ledgers listened after 2.2 to 3.2 s, but 7 of 22 broadcasters found their cluster only after 10.4 s. Most of the others' times also fell on steps of 2 s.

**Cause.** Only ledgers had been given [10 s for a handshake](slow-handshakes-dropped.md). A broadcaster gave up after 2 s and began again, while its returning crowd filled its machine. That is inferred from the times, since such a dial logged nothing.

**Fix.** Every server allows a connected peer 10 s, and logs a dial that runs out. A start still goes on after 2 s, while the search continues.
A dial also began on a virtual thread, whose few carriers a starting ledger fills with calls to its archive. Dials now have threads of their own. That was found by reading, and has no test.

**Cost.** A first dial to a ledger that is frozen is repeated after 10 s, not 2.

**Test.** `NettyNetworkTest.aServerWaitsForASlowPeersHandshakeButNotForEver`.
