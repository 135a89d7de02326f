# `gavel up` returned before a restored cluster took new sales

**Found by** a newcomer's walk through the manual.

**How it showed.** The first new sale after a local restore got 503.

**Cause.** The command waited for owners, and not for the directory to know every sale again.

**Fix.** It waits up to 15 s for that, and otherwise says that new sales wait. A cluster that has had no recovery waits for nothing more.

**Test.** `PhotographsIT` makes a sale with no retry as soon as the restored cluster is up.
