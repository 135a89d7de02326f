# Under Node 20, the client waited on dials that had been refused

**Found by** a separately run test of the changed stream.

**How it showed.** A program's stream took 15 to 22 s to dial again after a refusal.

**Cause.** Node 20 gives a failed dial an `error` and no `close`, and the client heard only `close`. Its time-out of 2 to 4 s had hidden that, until [dials became patient](../returning-crowd.md).

**Fix.** Whichever comes first ends a socket.

**Cost.** None.

**Test.** `crowd.test.js`, "a dial has failed at its first error".
