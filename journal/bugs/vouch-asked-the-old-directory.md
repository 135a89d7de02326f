# After a restore, a vouch asked the old directory

**Found by** a separately run test of the operator's tools, as a gap in [the same fix for gateways](old-directory-answered-gateways.md).

**How it showed.** Two old ledgers were powered up on their old disks, against the runbook, and were among the seeds of `gavel vouch --bookings`. It succeeded, but four of six booked lots were sold again once staff had entered them.

**Cause.** The tools believed the first seed that answered for the directory. The old one named other shards for the lost sales, so their bookings were kept where nothing looked for them.

**Fix.** `vouch` and `drain` ask the directory's owner that the survey shows. They, and `resend`, pass over an owner whose copy of the directory is from before the restore, and wait for another.

**Cost.** `drain` surveys the nodes first, and must be able to reach the directory's owner itself.

**What is left.** A command that reaches no restored node cannot know of the restore.

**Test.** `DrainAndVouchTest.aDrainAsksNoDirectoryFromBeforeARestore`. The finder's script passed once.
