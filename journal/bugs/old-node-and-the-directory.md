# A node of 0.3.0 that returned after the format rose could own the directory, or crash on it

**Found by** reading the code. The first was shown in the simulator, and the second on real processes.

**How it showed.** A lost node returned on its old release, and was elected the directory's owner. Such an owner knows nothing of formats, of epochs for new shards, of held sales or of
providers' ids. Or, once a house's providers were recorded, it stopped within seconds of starting with "a fact from a newer version".

**Cause.** The directory's log was kept from old nodes only once it held providers' ids, and its copies were never kept from them.

**Fix.** The owner logs the agreed format, and `FormatGate` sends an older node nothing from that entry on, so its log is too short to win. A ledger's pull says whether it reads the ids, and is refused if
it does not and there are any.

**Cost.** Such a node does not count towards the directory's quorum, as it already did not towards any other shard's. Its copy of the directory stays as it was until it is upgraded.

**Tests.** `UpgradeTest.aNodeThatReturnsOnAnOldReleaseNeverOwnsTheDirectory` and `IdClaimTest`.

**Wrong guess.** Killing each upgraded node in turn never elected the old one, since the owner's heir won. It takes an election that the other upgraded node has missed.
