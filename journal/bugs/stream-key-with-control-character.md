# The stream took a key that could not be retried over HTTP

**Found by** a separately run test of access and limits.

**How it showed.** A bid whose key held 0x0b, 0x1f or 0x7f was taken on the stream, and its retry over HTTP got 400.

**Cause.** The stream checked only a key's ends.

**Undone.** Refusing such keys left a receipt that 0.3.0 had given under one with no retry at all after the upgrade, as a separately run test showed. That is worse
than a clear 400 over HTTP, so the stream takes them again, and its guide says where they can be retried.
