# A third dropped link cost a bid its answer

**Found by** the simulator's seed 1961, in which one ledger's links to gateways are silently dropped again and again, and its disk is slow. No bidder may see an error there.

**How it showed.** A bid that had been committed for 1.5 s got 503 `outcome_unknown`.

**Cause.** A lane dials a second link after 0.8 s of silence, and gives a call 2.3 s. The first link was dropped before the bid came, and the second 0.2 ms after it had carried the bid. The third was dropped while the owner waited for a slow sync. The fourth dial was due 0.2 s after the call's end. The lane's code was as in 0.7.0, and other changes had drawn the seeds afresh.
I first blamed an overdue flush of the state database for the third link's silence. A trace showed that none was overdue.

**Fix.** A second link that speaks first shows that the node was well and the path was not. For a call's time after that, the lane dials again after 0.45 s, which is two missed heartbeats. A call now outlasts three drops in a row, where it outlasted two.

| Other option | Why not |
|---|---|
| Always dial after 0.45 s | Every lane would add a TLS handshake to an owner that is only busy |
| Keep to a relay after the second drop | It would outlast any number of drops, but load the owner's fellows, and it needs a rule for going back. It was not built |

**Cost.** One needless dial if the node stalls for 0.45 to 0.8 s just after a link was replaced. There is no work for each bid, and one comparison for each message from a ledger.

**What remains.** A path that drops every new link before an answer can cross it still ends in 503, which is true, and the retry gets the receipt.

**Test.** `CommandRoutingTest.resendsInTimeWhenThreeLinksInARowDropSilently`.
