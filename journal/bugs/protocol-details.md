# The gateway departed from HTTP and WebSocket in small ways

**Found by** separately run tests of the clients and of stress.

**How it showed.** Invalid UTF-8 did not close a stream with 1007. A wrong WebSocket version was not told the right one. `If-None-
Match: *` was ignored.

A target in absolute form got 400. Over 128 pipelined requests in one read dropped the connection, and a download was cut after
75 s though it was moving.

**Cause.** The first four had been left out. Netty's codec has a pipeline depth of its own, below the gateway's. An answer's
deadline was set once, when it was written.

**Fix.** Netty's validator checks text frames, a wrong version gets 426 with the right one, and a star or a list of tags is
matched.

An absolute target loses its origin, and the codec's depth is the gateway's. A deadline is renewed if `Backlog` has shrunk by
16 KiB. That reads the channel's buffer, because a progressive promise reports nothing through TLS.

**Cost.** A slow reader holds its share of the budget for bodies for longer. One more pass over each message that a stream sends.

**Tests.** `ProtocolDetailsTest` and `BacklogTest`.
