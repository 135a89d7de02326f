# The checker and the faults

## Replay instead of search

A general linearizability checker searches for an order that explains the answers, which is hopeless with
20,000 concurrent bids on one lot. Here the server publishes the order, as the lot's history. The checker
takes that as a claim: it replays the history by rules written separately from the rules' text, then
requires every receipt, refusal, shown state, notice, settlement and booking to agree with the replay,
and every bid in the history to be one that was sent. A server that lies in its history is caught by the
answers that it gave earlier.

The `load` module depends on no server module. `CheckerTest` plants 26 violations, at least one for each
promise, and `WatchersTest` plants versions that go back, on real sockets.

## What was hard to check

**"Not recorded" is invisible if every bidder retries.** A later copy records the key anyway. Comparing
the owner's stamp with the time of each attempt would rest on clocks. Instead one bid in ten is abandoned
after `no_quorum`, and must be absent from the history. A run of `no-quorum` with 6,000 requests abandoned
88.

**Time given back after an outage leaves no event.** It shows as versions that no bid accounts for. The
checker accepts such a jump only with a later end, and counts it as `outage_extensions`. It does not work
out how much time was owed. It checks only that no lot ended while the fault held the quorum down.

**Same bytes, over two interfaces.** A stream message is the HTTP body with `type` put in front, so the
checker cuts that off and compares the rest as text.

**Order needs no merging.** Each watcher compares a message with the version that it holds, across
reconnects too. Only the distinct states travel to the checker.

## Cutting a node off on one machine

All nodes dial from 127.0.0.1, so a firewall cannot tell by address whose connection is whose.

| Option | Why not |
|---|---|
| A TCP proxy before each node | Nodes would have to advertise its addresses, and it could not tell who dialled either |
| List the node's sockets, and block those ports | Each redial leaks until the next listing, which tests a flapping link and not a cut |
| A loopback address for each node | Changes `gavel up` for everyone, for the sake of one test |

Only the one chosen was built: each ledger is restarted under a group id of its own, and nftables matches
on that. A one-way cut drops only packets with data, since dropping acknowledgements would stop both ways.

## What it has found

In the first run of each of the 19 faults it found no violation. That is weak evidence taken alone, so
the faults were checked for having bitten: the outage faults produced thousands of `no_quorum` answers,
the damaged replica logged its bad checksum, and the cuts and the pause raised the fencing token. The
planted violations are in records, not in a running server; bugs in the server are planted in the
simulator.
