# A bid on a new stream was refused after waiting in a jam

**Found by** a separately run test of [the wait for a jammed door](../waiting-for-a-door.md), which had brought the bug in.

**How it showed.** In a jam, a bidder dialled 0.25 s before an end and waited 0.4 s for the handshake. A bid that was the connection's first request moved the end. One on a stream, or after a read of the lot, got `closed`.

**Cause.** A bid showed that the jam had kept it out by its connection's wait. That figure was made for the first request's deadline, so it was cleared by an answer or an upgrade. The simulator's connections never cleared it.

**Fix.** The connection gives two figures. The one for this evidence lasts for 3 s from when it was accepted, whatever has been sent.

**Cost.** More bids count as evidence, so a jam moves ends more often, within the same allowance.

**Tests.** `NewcomerTest.aBidThatFollowsAnUpgradeOrAnAnswerWasAlsoDelayedByTheWait`, and `JammedDoorsTest.aBidThatABriefJamDelaysPastTheEndCounts`, whose connection is now like a stream's.
