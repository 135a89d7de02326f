# A node with no replica of an owner's shards was never filled

**Found by** the simulator, at seed 1320.

**How it showed.** A voter came back with no replicas, and for over a minute of calm one owner sent it nothing but peer heartbeats. That owner's
shards, the directory among them, ran without it. The directory was suspected first, but its records were right.

**Cause.** A leader sends a log only to a node whose peer heartbeat has named its format. The leader had restarted and never received the heartbeat
that opens a link. The node sends later ones only to fellow members, and to [those who answer its surveys](blank-node-taken-for-old.md), but with no replica
it surveys nobody. Its reports kept the link from going idle. A real link loses nothing, but by reading, that heartbeat is also ignored while another address holds the name.

**Fix.** A node closes a link on which no heartbeat has come. The next link opens with one. A run in which the
heartbeat arrives sends nothing new.

The first fix kept one mark for each peer. A separate reading showed that it then closed a sound link along with the unheard one, which the peer takes for a death,
and that a heartbeat on an old link excused a new one whose generation was never named. The mark is now the link's. That reading also found that a snapshot's
acknowledgements did not keep a link from counting as idle, which they now do.

**Not chosen.** The handshake also names the format, but not the generation, so the leader would have filled a node that it had not vetted.

**Test.** `UpgradeTest.aNodeWithNoReplicaWhoseFirstPeerHeartbeatsWereLostIsFilled`. Seed 1320 took this course only before a change to
webhooks shifted it. On that earlier code it fails without the fix and passes with it.
