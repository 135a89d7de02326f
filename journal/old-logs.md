# Logs that an older build left unapplied

**Problem.** A ledger flushes its database only now and then, so after a crash the newest answers exist only as log
entries. If the node is then upgraded, new code applies entries whose receipts were given by old code.

The stored archives were thought to cover this. Counting showed 7 such entries in that of 0.1.0 and 39 in that of 0.2.0.
Their script logs one refused bid, one close and two interrupted imports there, and no case whose rules were changing.

**Chosen.** `cli/src/test/stored/write-unapplied` drives an old build through a day of such cases: standing maximums of
bidders who are then declined or limited, sellers who bid, files imported again, a pause, a freeze and a restart. It
records each bid's answer and what staff then read. Each archive is 53 KB, with over 210 entries unapplied.

Killing the node before it flushes would leave that to timing, and the day includes a restart. So the script puts back
the database from before the day began, which is what a crash leaves if no flush has finished.

`UnappliedLogIT` compares answers, not stored bytes, and lets a later build add fields. To check that it can fail, a
declined leader's maximum was made to stop defending its lot, with no regard to the shard's format. Both archives then
failed, on a receipt that was `outbid` at 220 and became `leading` at 110.

It has one ledger, so replicas of two versions never meet in it. `bench/upgrade` covers that, outside the test suite.
