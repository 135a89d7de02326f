# A recovery brought back a profile that had been cleared

**Found by** a separately run test of lost cells.

**How it showed.** With the archive's store down, a bidder cleared her name and email and got 200. Her cell was then lost and restored, and both were back, with email notices on.

**Cause.** `ArchivedAnswers` held the answers only of commands for registrations.

**Fix.** It also holds that of every save of a profile but the first, and of a first that turns emails off. Holding only saves that empty a field would need the rule to record that, and would miss a save that repeats an unarchived one under a new key.

**Cost.** A change to a profile waits for the archive, and gets 503 while its store is down, though it is in force. Registering and bidding do not wait for it.

**Tests.** `ArchivedDeclineTest.aProfileIsMadeAtOnceButClearedOnlyOnceTheArchiveHasThat`.
