# A vouch lost past sales that the archive held

**Found by** a separately run test.

**How it showed.** One ledger was still copying packs when the other two lost their disks. After the vouch all 18 past sales were lost, though the archive from before it restored them.

**Cause.** They had retired since the last snapshot, so the archive had their rows and the steps that packed them. The search looked only for finished packs.

**Fix.** As a last resort the owner [replays the archive](../reading-the-past.md#a-proof-reads-what-it-vouches-for), in `PackReplay`.

**Cost.** A sale that is really lost is listed only after that replay.

**Test.** `PastRecoveriesTest`, and `ColdStoreTest.aLostPackIsMadeAgainWhileTheArchiveHasItsRows`. Two older cases there now remove the earlier runs first, since their lost pack came back.
