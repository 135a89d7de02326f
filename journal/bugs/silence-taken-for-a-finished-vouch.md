# A vouch took silence for success

**Found by** reading, and shown against a scripted ledger.

**How it showed.** A held shard's ledger stopped answering surveys while `gavel vouch` ran. The command exited with 0 and said "Now resume each paused sale", though it had released nothing. With an archive, it also said that no bookings were needed.

**Cause.** Both paths ended when no answer showed a hold, which is also so when there are no answers.

**Fix.** Each shard that was vouched for, or was held when the command began, must have an owner that answers. Otherwise the command names the shards and fails.

**Cost.** It waits up to 30 s for such an owner.

**Tests.** `DrainAndVouchTest.aVouchIsNotFinishedWhileAHeldShardSaysNothingOfItself` and `silenceDoesNotShowThatTheArchiveWasEnough` failed before the fix.
