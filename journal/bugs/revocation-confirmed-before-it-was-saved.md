# A revocation was confirmed before a sale's ledgers had saved it

**Found by** reading [the fix for revocations behind a cut](revoked-behind-a-cut.md), and then shown in the simulator.

**How it showed.** The power failed just as a revocation was confirmed. In two tries of three, most of the sale's ledgers came back without it. Cut off from the directory, they would have served the revoked token.

**Cause.** The directory's owner asked each node for its copy's revision, and the node answered from memory. It saved the copy up to a quarter of a second later.

**Fix.** A node answers with the revision through which its revocations are on disk. `RevocationSaver` also starts before the copy can change. It had taken whatever the first read of the local replica added as saved.

**Cost.** A revocation is confirmed up to a quarter of a second and one flush later. It gets 503 `outcome_unknown` while most of a shard's nodes cannot flush in time. A node of 0.5.0 still answers from memory.

**Test.** `SavedRevocationTest.mostOfASalesLedgersKnowOneThatWasConfirmedAsThePowerFailed`.
