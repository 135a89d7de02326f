# A browser test raced the start of a gateway

**Found by** the gate.

**How it showed.** The test that compares the page's traffic with the load tool's failed with a refused connection.

**Cause.** The test before it killed a gateway and started it again, but did not wait for it. The suite is dealt into three parts in turn, and new tests had only now made the two neighbours.

**Fix.** Starting a node waits until every gateway is ready.
