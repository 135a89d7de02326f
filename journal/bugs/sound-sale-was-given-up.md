# A sound sale was listed as lost, and given up

**Found by** a separately run test.

**How it showed.** The owner's mount went. One read failed, the sale was listed as lost, and giving it up deleted it, though the store was whole.

**Cause.** The search took any folder for the store, and counted a member that had the pack cold as one that lacked it.

**Fix.** The store must have the cluster's policy, and every member must have failed to read the pack itself. That also covers an owner with the wrong secret.

**Cost.** One more request to each member for what is missing.

**Test.** `ColdStoreTest.anOwnerWithTheWrongStoreOrSecretCallsNoSaleLost`, and `PastRecoveriesTest`.
