# A blank node whose first pulse was not heard was never filled

**Found by** the simulator, when an unrelated change to the router shifted its seeds.

**How it showed.** A node with an empty disk surveyed and fetched from the leader on every shard for 78 s, and was sent nothing. Its shards ran on two replicas.

**Cause.** A leader sends a log only to a node whose pulse has named a format that can read it. A node pulses once when a link
opens, and then only to its shards' members. A blank one knows no members, so that first pulse was its only one, and the simulator lost it.
A real link loses nothing, but by reading, the first pulse is also ignored while another address still holds the node's name.

**Fix.** While any replica is blank, the node also pulses to those who have answered its survey with a log. **Cost.** Those pulses.

**Test.** `UpgradeTest.aBlankNodeWhoseFirstPeerHeartbeatsWereLostIsNotTakenForAnOldOne`. The seed itself takes another course after the fix, so it shows nothing.
