# A release that a crash cut short was never renewed

**Found by** a separately run test, from reading.

**How it showed.** C was absent. A wrote its release, and died before its own disk had that. Both survivors came back and were ready. A's next reboot then waited for C.

**Cause.** Only memory knew that the store might have the release, so the leader never heard of it, and did not renew the absence.

**Fix.** A bound replica looks in the store once for its own release, and finishes one that it finds. That is an ordinary release, so the model is unchanged.

**Cost.** One listing for each replica, at each start beside an absence and each time that one is logged.

**Test.** `LoggedAbsenceTest.aReleaseThatACrashCutShortIsFinishedAndSoRenewed`.
