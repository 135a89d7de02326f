# A ledger was ready too soon under a leader of 0.7.0

**Found by** a separately run test.

**How it showed.** One ledger was absent, and the second rebooted onto this release. The third rebooted as soon as that passed `/readyz`, and some shards waited for the absent one.

**Cause.** A leader of 0.7.0 replaces a spent absence in three entries. It lacks the flag by which a leader says so, and so always seemed settled.

**Fix.** Under such a leader, a follower with an absence in its log is ready only once that has stood confirmed and committed for 2 s.
Waiting for a confirmation in the leader's term would never end after a quick reboot, which spends nothing.

**Cost.** Up to 2 s more before `/readyz`, only in an upgrade beside an absent ledger. A leader that takes over 2 s to begin could still be too late.

**Test.** `ServingQuorumTest.underAnOlderLeaderANodeIsReadyOnlyOnceTheAbsenceHasStoodForAWhile`.
