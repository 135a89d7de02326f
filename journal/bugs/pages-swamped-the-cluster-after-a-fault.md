# After a fault, pages swamped the servers and kept bids out

**Found by** a separately run test at full size.

**How it showed.** After a restart, pages dialled 10.7 times each, 481,000 of their reads failed, and receipts took 48 s. In an outage of the ledgers, every page scouted, and up to a third gave up healthy broadcasters.

**Cause.** Every page raced and abandoned its slow dials, and fell back on the gateways for its stream, its scouts and its reads. A silent socket that spoke again joined all its lots afresh, and read its bids.

**Fix.** [Only pages with a bid at stake are impatient](../returning-crowd.md). The rest keep their places in the queue, keep away from gateways, and scout only when asked. A socket that speaks again is only pinged.

**Cost.** Watchers take longer to get past a second, frozen server, or a whole list of dead broadcasters.

**Tests.** `clients/web/test/crowd.test.js`. `e2e/traffic.js` holds the load tool's page to the same script, among gateways.
