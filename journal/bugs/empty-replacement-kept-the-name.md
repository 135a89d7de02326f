# Reconnecting a cut-off cell, as the command advised, stopped it

**Found by** a separately run test of 0.7.0.

**How it showed.** `gavel vouch --lost-cell` found that the cell still archived, and said to reconnect it. All three old ledgers then exited with "already running", and the cell had no owner.

**Cause.** The empty replacements had taken the silent nodes' names, and the later holder of a name kept it.

**Fix.** [A process with a log takes its name back from one with none](../asking-the-shards.md#who-has-a-name), unless a vouch has begun on that one. The replacements then stop instead. The advice also says to stop them.

**Test.** `OperatingTest.aNodeThatWasOnlyCutOffTakesItsNameBackFromAnEmptyReplacement`.
The test of a replaced process that wakes while its replacement stalls had an empty replacement, and so pinned this bug. Its replacement now has the shards, as one has after a vouch.
