# The checker and the faults

## Replay instead of search

A general linearizability checker searches for an order that explains the answers, which is hopeless with
20,000 concurrent bids on one lot. Here the server publishes the order, as the lot's history. The checker
takes that as a claim: it replays the history by rules written separately from the rules' text, then
requires every receipt, refusal, shown state, notice, settlement and booking to agree with the replay,
and every bid in the history to be one that was sent. A server that lies in its history is caught by the
answers that it gave earlier.

The `load` module depends on no server module. `CheckerTest` and `InTimeCheckTest` plant violations of each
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

## Promise 7 from outside

The promise turns on when a gateway *read* a bid, and a client knows only when it wrote. Before this check, an overloaded
storm refused 51,572 bids as `closed` and passed, since each refusal agreed with its own stamp.

| Evidence | Verdict on it |
|---|---|
| When the bid was written | Catches everything, but blames the server for a bid that lay unread in a starved gateway's socket, so a slow machine would fail tests. Kept as the figure `late_refusals`, and as the verdict on a server that says nothing better |
| `received_at` in the refusal | Does not depend on speed, but is the server's own word. A server that reads late on purpose passes, which is why the figure stays beside it, and why the drill's short faults require that it be zero |
| A 503 that came back in time | Needs no trust: the gateway must have read the bid before it answered |

Only a 503 in the last 1.5 s counts. After an earlier one the rules owe the lot nothing, and a prompt retry might still lie
unread until the end.

**The first write time was too cautious to be of use.** `gavel load` stamped a bid when it was queued, so the check added the
worker's longest pass to be safe. In a storm of 300,000 that pass was 3.3 s, longer than the run, and 176,369 `closed` refusals
gave no violation. Connections now report when the kernel has taken the last byte. A storm of 200,000 then gave 23,982
violations and 45,600 late refusals.

**Clocks need no pings.** Every stamp lies between its bid's first sending and its answer. The quickest bid bounds how far the
server is ahead. If a clock jumped, some answer shows a larger offset, and the check takes that. So a jump makes it lenient, not wrong.

**A close hid the outage.** `outages sell nothing` looked for an end inside a silence in the history. An owner that
no gateway can reach still logs its close, which ended the silence exactly at the end. Closes no longer count as signs of life.
Nothing else sees every gateway being killed, since no gateway read a bid.

**`hot-lot` could not show the fault.** Its last bids extend the soft close, and its snipers aim at 25 ms or less, so almost no bid
is sent 100 ms before the real end. Hence `hard-close`, and the drill's sales of one lot. In those, serious bids on soft
lots stop before the soft window, so that the end stays where the fault is aimed.

On 0.2.0, one run each, on a shared machine whose load average was up to 108 on 32 cores:

| Run | Violations of promise 7 | Other |
|---|---|---|
| `close-owner-frozen` | 85, in all four of that ledger's sales, hard and soft | |
| `close-followers-frozen` | 160 | None in the four sales whose followers were frozen. All were in sales that the frozen ledgers owned |
| `close-gateway-frozen` | 0 | Closes were 36 ms late at most. That version waits for nobody; the run guards against one that waits for ever |
| `close-owner-unreachable` | 5,386 | 4 lots ended in the outage |
| `close-gateways-killed` | 0 | All 12 lots ended in the outage |
| `close-flooded` | 330 | Rivals got 1,763 `overloaded` |
| `close-overloaded` | 825, and 18,878 in the storm | |
| `gavel load hard-close --fault stall-owner` | 1,716 | |
| The same with `stall-followers`, or no fault | 0 | |

Frozen followers were expected to fail, as they did on 0.1.0. They do not, because 0.2.0 stamps a bid when the owner reads it.
As a check for false alarms, a record of 84,141 requests through a kill, a clean stop and 6 s without a quorum gave no violation.

## Hand-overs

The API shows a planned hand-over and a failover alike, as a higher token, and only one of them owes time. The judge runs where
the record lies, and the ledgers' logs are on other machines. So the finding names its shard and its silence, and whoever has the
logs drops it if every change of that shard's owner in that time was planned.
