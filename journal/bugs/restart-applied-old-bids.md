# After a restart, every shard waited for a replay of old bids

**Found by** a separately run test.

**How it showed.** Twelve sales had taken 6,000 bids. All ledgers were killed, and two started on a busy core. The directory had an owner at once, and the other shards 10 to 14 s later. Two earlier stops that were never explained had the same signs.

**Cause.** The state was made durable only after 4 MiB of changes, however old they were. A leader that was slow to apply also handed over only if many bytes were left.

**Fix.** The state is also made durable once 500 commands have gathered, at most every 3 s. A leader that has been applying for an election timeout hands over to a voter that has finished. The same case now took 1.2 to 3.8 s.

**Cost.** A node that applies over 170 commands a second flushes its database every 3 s, as it already did at 1.4 MB of changes a second. A restart in a storm still applies up to 3 s of it.

**Tests.** `ServingQuorumTest.aRestartDoesNotApplyOldBidsAgain` took 10.7 s before, and `aLeaderThatIsSlowToApplyHandsOverToAVoterThatHasFinished` 9.6 s.
