# The gateway departed from HTTP and WebSocket in small ways

**Found by** separately run tests of the clients and of stress.

**How it showed.** Invalid UTF-8 did not close a stream with 1007. A wrong WebSocket version was not told the right one. `If-None-
Match: *` was ignored.

**Cause.** Each case had been left out.

**Fix.** Netty's validator checks text frames, a wrong version gets 426 with the right one, and a star or a list of tags is
matched.

**Cost.** One more pass over each message that a stream sends.

**Tests.** `ProtocolDetailsTest`.
