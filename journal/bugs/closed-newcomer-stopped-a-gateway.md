# A connection that closed at the door stopped its gateway

**Found by** a separately run test of an outage under a crowd, minutes after [the door](../bids-first-at-the-door.md) was rebuilt. No release had it.

**How it showed.** The gateway exited, with a `ChannelException` from `Newcomer.enter`.

**Cause.** A newcomer left its line when Netty removed its handlers, which comes in a later task than the close. The door's turn could come between, and asked the kernel about a closed socket.

**Fix.** Letting in and turning away both do nothing to a closed channel, and an error in either drops only that connection.

**Cost.** None.

**Test.** `NewcomerTest.oneThatHasJustBeenClosedIsLeftAlone`.
