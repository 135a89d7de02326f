# `gavel init` on an emptied ledger founded a second cluster

**Found by** a separately run test of [the fix for wiped founders](wiped-founder-founds-again.md).

**How it showed.** A ledger that was its own only seed lost its folder while the others were down. Its status advised `gavel init`, and that founded an empty cluster.

**Cause.** The command line added the noted peers to the seeds, and only for a sole `--found`.

**Fix.** `Joining` asks the noted peers before any founding, however it was ordered and however many founders there are, and waits for them without limit. `gavel init` fails and names them.

**Cost.** To begin again with fewer machines, delete the notes.

**Tests.** `SoleFounderTest.anInitOnItsEmptiedFolderWaitsForThePeersThatItNoted`, and `SoleFounderIT` on real processes.
