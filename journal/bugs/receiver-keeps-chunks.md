# Unfinished chunked bodies held up settlement

**Found by** a separately run test of access and limits.

**How it showed.** 100 connections with no token sent the receiver one-byte chunks with 16,000-byte extensions, and never ended
their bodies. A settlement then took over 10 s, and the process had 425 MB resident with 25 MB of heap in use.

**Cause.** The limit counts a body's bytes, but Netty's aggregator keeps each chunk as a slice of the read that brought it. So each byte kept a whole buffer.

**Fix.** Chunks are copied before they are kept, and joined 32 at a time. A gateway already copied them. **Cost.** A copy of a body that comes in pieces.

**Test.** `HttpPortTest`.
