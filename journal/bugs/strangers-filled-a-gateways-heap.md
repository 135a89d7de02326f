# Clients with no token could fill a gateway's heap

**Found by** a separately run test of the gateway's protocols, in three ways.

**How it showed.** The gateway ran out of memory, or hung in its collector.

| The clients | Cause |
|---|---|
| 770 streams sent two joins each to a full lane, and read nothing | Each refused lot queued a rendered error, so 16 KiB of input left megabytes waiting |
| 8,000 connections pipelined requests with 100 short headers, and read nothing | A whole read was kept decoded, at twenty times its size |
| 1,100 streams followed 2,000 lots each, on 15 lanes | The room for watches was for each lane, and the heap was not |

**Fix.** All of it is charged to [one budget](../client-memory.md). A join's refusals are rendered as the client takes them, and a later join replaces them.

**Cost.** A stream no longer has 16 watches whatever happens: 19,000 strangers could have filled the heap with those alone.

**Tests.** `ClientMemoryTest`, and `ScreenTest.aJoinsRefusalsWaitUnrenderedAndReplaceThoseOfTheJoinBefore`.
