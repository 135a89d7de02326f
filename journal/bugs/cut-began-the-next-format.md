# In an upgrade, a short cut between cells shut out a cell's gateways

**Found by** a separately run test of an upgrade with cells.

**How it showed.** Every ledger and one cell's gateway had been upgraded. The cells were cut apart for 4 s, and the new format began, though the other cell's old gateway was giving receipts. When the cut healed it got `no_quorum` until someone upgraded it, and the status was healthy.

**Cause.** The directory's owner took a silent ledger's last report as its word on its own release, but forgot after 2 s which old gateways that report had named.

**Fix.** The whole of that last report counts, until the node is lost.

**Cost.** A ledger that dies while an old gateway is linked to it holds up the new format for `--replace-after-ms`.

**Test.** `PreviousReleaseTest.theNextFormatWaitsForTheGatewaysOfANodeThatFallsSilent`.
