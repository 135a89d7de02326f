# The console's pause key resumed a sale that a colleague had just paused

**Found by** a separately run test of the staff pages.

**How it showed.** Between lots the console showed no sign of a pause, and S resumed the sale. So did two consoles pressing S together, and
a second S after a silence.

**Cause.** S toggled whatever the server had, and a closed lot's state does not say whether its sale is paused.

**Fix.** S only pauses and U only resumes, each naming [a revision](../revisions.md). The console shows a pause from the summary. A toggle
that follows the screen was rejected: a pause drawn just before the key falls would still be ended.

**Cost.** Each console reads the summary once a second, and clerks have one more key to learn.

**Tests.** `clients/web/e2e/crossings.js` and `CrossingEditsApiTest.aLateResumeDoesNotEndAPauseThatWasConfirmedSince`.
