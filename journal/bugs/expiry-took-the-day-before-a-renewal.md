# Expiry took the day before a renewal too soon

**Found by** a separately run test of the archive, with the days skipped by libfaketime.

**How it showed.** `gavel archive --renew` ran on day 0.9. On day 7.82, a restore to day 0.88 was refused with "no snapshot", though that is within the seven days.

**Cause.** A run from before the cutoff was kept only if it was its shard's last, or a later run named it as `previous`. A run that begins afresh, after a renewal, a long outage or damage, names none.

**Fix.** Each shard keeps the run that was current at the cutoff, with its chain. That covers a shard's last run too, so the rule for those is gone.

**Test.** `ArchiveExpiryTest`. Its second test shows that those objects still go in the end.

**A wrong guess.** The first test passed without the fix. The cutoff counts back from the middle shard's last run, which in a quiet cluster is up to a day old, and that slack hid the bug. The test now restarts the nodes, so that new owners write new runs.
