# A gateway linked to two clusters that had no id yet

**Found by** the design of [cluster ids](../cluster-id.md#what-is-left), which left it out.

**How it showed.** In the simulator, three folders of 0.4.0 were started by this release, one of them from another cluster. The ledgers ignored each other, but a gateway linked to all three.

**Cause.** Only ledgers compared origins, which are the times of founding and restore, and only after a link had opened. In the handshake, all who had no id were one cluster.

**Fix.** A ledger with no id states its origin in the handshake, and a gateway or command keeps to that until there is an id. If its seeds differ, it refuses and says to stop those of the wrong cluster.
The programs of 0.4.0 cannot be changed, so their links are refused.

**Cost.** None found. If only the wrong cluster answers, it is [still believed](wrong-cluster-believed.md).

**Test.** `GainingAnIdTest.aGatewayLinksToNoOldFolderOfAnotherClusterThoughNeitherHasAnId`.
