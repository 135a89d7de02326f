# `gavel init` gave up over a lossy link

**Found in** [a run across regions](../real-links.md), at 1% loss. It founded nothing.

**Cause.** Its last question to each node was asked only once.

**Fix.** It asks each for up to 30 s. So a node that dies just then is reported 30 s later.

**Test.** `DrainAndVouchTest.anInitAsksAgainWhenItsLastQuestionIsLost`.
