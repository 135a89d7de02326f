# A gateway kept whichever ledger answered at a stale address

**Found by** a separate review, which restarted named ledgers as containers restart: one at a new address, and the next at the first one's old address.

**How it showed.** The gateway had two links to one ledger and none to the other. That node's sales got `no_quorum` for as long as anyone looked, 106 s, while
`/readyz` and the status were well. A lot sold for 1,000 while a maximum of 5,000 was refused 16 times.

**Cause.** Links were kept by address, and any beat put off the next dial and the relay. So the host name was never looked up again. Ledgers had the same
shape, from [the fix for leaked links](links-leak-at-old-address.md), which assumed that an address always leads to one place.

**Fix.** Only the wanted node ends the search for it, or one that advertises that very address and so has replaced it. Until then a lane dials again every 0.6 s,
and reaches the node through another after 1 s. A ledger dials again after 1 s, and doubles the wait up to 30 s. It can afford to be slower, since the node that moved also dials it.

| Option | Verdict |
|---|---|
| Close a link to the wrong node at once | Rejected on paper. If all the ledgers swap addresses, every link is wrong, yet together they reach every node and bring the new roster |
| Keep a link for each pair of name and address | Rejected on paper. A dead name at its successor's address would hold a second link for good |
| Keep the link, and go on searching | Chosen |

**The cache.** Java keeps an address for 30 s and a failure for 10 s. In the review's one run, that stopped bids for 6.8 s in a rolling restart. Both are now kept
for 1 s. Zero would have each lane ask the name server five times a second about a dead node.

**Wrong guess.** `-Dsun.net.inetaddr.negative.ttl`, the obvious flag, does nothing: the JDK's own `java.security` sets that lifetime, and outranks it. The test
showed this. The launcher now names a security file of its own.

**Cost.** One dial every 0.6 s from each lane, for as long as a name is stale. The mismatch is not logged.

**Tests.** `StaleAddressTest`, `PeersTest` and `HostNamesTest`.
