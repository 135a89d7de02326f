# One node on an old release stopped the repair of a lost one

**Found by** reading the code, and shown in the simulator.

**How it showed.** Of six nodes, one ran a release older than the cluster's format and another was lost. The lost node's replicas were never rebuilt.

**Cause.** An outdated node was called silent so that it would be given nothing. Two silent nodes of six look like a zone that will be back, for which repairs wait.

**Fix.** It has a health of its own, `OUTDATED`. It is still given nothing, but it reports, so it is no sign of an outage. This costs nothing.

**Test.** `UpgradeTest.anOldNodeThatIsUpDoesNotMakeAnOutageOfOneThatIsLost`.
