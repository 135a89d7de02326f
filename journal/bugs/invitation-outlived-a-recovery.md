# A used invitation worked again after a recovery

**Found by** reading, when [invitations were made to work once](invitation-worked-again.md).

**How it showed.** A recovery that lost the record of its use let the link sign another device in.

**Cause.** That record is an ordinary write, and a recovery may lose the last of those.

**Fix.** An invitation carries its date, and is refused if the shard that keeps its use has been recovered since. The gateway asks after it has recorded the use, so no recovery can fall between the two.
Waiting for the archive was the other way. It would have kept staff from signing in while the store is down, and would not have covered a vouch without an archive or a restore to an earlier time.

**Cost.** A recovery also ends unused invitations, and each use makes one more read. A shard that is created in a recovered cluster counts as recovered then.

**Tests.** `InvitationApiTest.itEndsWithARecoveryWhichMayHaveLostItsUse`.
