# Input that a lane has left waiting

Two faults came from the same place: a lane did not know what was waiting for it.

## A watermark passed bids that had not been read

**Problem.** In [a drill](sick-gateway-drills.md), three HTTP bids lay unread for 0.8 to 1.3 s at a starved gateway, and got `closed`. Waits of over 0.5 s should be given back.

**Cause.** A lane noticed only one kind of wait: half a second between two of its own ticks. But a bid on a new connection takes several turns. It is accepted, eight to a turn,
handed to its lane, registered, and read. Three turns of 0.4 s are no stall, and nor is a long queue of connections, so the lane went on telling owners that it had no bids.

**Reproduction.** A script let a gateway run for 12 ms in every 312, opened 1,500 connections 250 ms before a lot's end, and then sent a bid on one more.

| Eight lots | `closed` | Accepted | 503 |
|---|---|---|---|
| Before | 6, answered after 0.45 to 1.4 s | 1 | 1 |
| After | 0 | 5, answered after 0.5 to 1.4 s | 3 |

The 503s came last in both runs, probably because the gateway had by then lost its lease. Their code was not recorded. That the drill's three bids had this cause is likely, and not shown.

| Option | Verdict |
|---|---|
| Count the accept queue as one more kind of stall | Rejected. There were already two kinds, and a message between lanes, and a chain of slow turns would still pass |
| Never let the watermark pass the last moment up to which all is known to be read | Rejected unmeasured. That moment is a tick old, so every close would be 50 ms later |
| **A marker, sent at each tick the way that a new bid goes** (`Unread`) | Ends wait once the last marker to come round is 100 ms old, and bids are dated from it at 500 ms. It replaced the sharing of stalls between lanes |

A bid that waits under 0.5 s still counts from when it is read.

### A crowd at the door kept a lot open

A separately run test kept the accept queue of a cluster's only gateway, without TLS, full of anonymous connections. In one sale nobody bid. In another, one bidder sent five bids a second that were too low,
on a stream opened before the flood. Each row is one run on a busy machine.

| The gateway | Build | With no bidder | With that bidder |
|---|---|---|---|
| Flooded for 18 s, from 6 s before the end | Before | Closed 3.8 s late, unmoved | Moved by 12.7 s, until the flood ended |
| | After | Closed 3.1 s late, unmoved | Closed 3.1 s late, unmoved |
| Flooded for 40 s, and stopped for 90 ms in 100 | Before | Closed 9 to 10 s late, unmoved | Moved by 34 s |
| | After | Closed 15 to 23 s late, unmoved | Moved by 37 s |
| Flooded for 18 s, and stopped for 25 ms in 30 | Before | Moved by 4.3 s, and closed as the flood ended | Moved by 13 s |
| | After | Unmoved, and closed as the flood ended | Moved by 9 s |

So anonymous connections alone delay a close for as long as the gateway takes to work through its queue a few times, which on a starved one was longer than the shorter flood. The changes below do not help a starved gateway: in the last two runs it also turned the bidder's bids away, which earns time by design.

The one marker dated every bid of the lane from the start of the queue, so each late bid might have been in time, and earned a gap. The lane's round trip was short and it refused nothing, so it would also have kept its lease beside healthy gateways.

| Change | Test |
|---|---|
| The door has a marker of its own. It still holds the watermark, but dates only the connections that were accepted after its wait began | `TurnstileTest`, `CrowdAtTheDoorTest.lateBidsOnAnOlderConnectionMoveNoEnd` |
| A gap for a bid that a lane could not date counts against the lane as a refusal does | `CrowdAtTheDoorTest.lateBidsOnNewConnectionsMoveTheEndOnlyUntilTheLeaseIsLost` |

A close [now waits for one such queue](admitting-a-crowd.md#closes-waited-for-handshakes), not several. If most gateways are flooded, a signed-in bidder who keeps opening connections can still move an end for as long.

### What a flood can still do, and why

**Move an end.** [The kernel's times](bugs/short-stall-dated-bids-late.md) now expose a connection that opened late. That leaves a bidder who connects before each end and sends after it.
We tried dating such a bid by its connection's last data alone. In the simulator his lot then closed on its first end. But a timely bid that one more byte had followed was refused, and its lot went unsold.
The two give the gateway the same bytes and the same two times, so any rule treats them alike. A limit for each bidder would lose an honest one's second such bid.

**Make a close late.** A connection that has not been accepted may hold a timely bid, and nothing shows which does until it is read. A close that does not wait for the queue loses that bid, as six of eight were lost above.
With TLS no bid can be sent before its connection is accepted, so neither case arises.

`CrowdAtTheDoorTest` pins both, beside the timely bids that a fix would lose.

## Bids waited behind pings

**Problem.** With the pages of 0.4.0, [receipt p99 was 534, 2,556 and 112 ms](honest-load.md), against 74, 63 and 122 for that release.

On another machine the same storm at half the size gave 65 ms against 71, so there was nothing to see. Its profile showed how near the edge it was: reading took half of the lane, and the sweep 23%.
Pings every 0.6 s in place of 2 s stood in for a slower machine, and brought the fault out.

**Cause.** Pings and bids of signed-in streams shared a line, in which a sender that has been quiet for 250 ms gets a second's head start. Every page that pings has been quiet,
and a bidder in a storm has not. So once that line formed, bids were last in it.

**Change.** A read that is too short to be a bid has a rank of its own, below the sweep, and holds no close. That can be told without decrypting it, if it is exactly one TLS record and the stream is between messages.
Anything that follows on the same stream takes it along. Finding the sale whose time a pong bears had been 6.5% of the profile, and is now remembered. The pacer's pongs skip every line, since it would take their wait for the network's.

One lane, 12,500 pages with TLS, a ping every 0.6 s, [the C rig](joined-streams.md#measured). Each cell is a first storm and a second, on a shared machine, so these are hints:

| | Receipt p99, ms | Bid-to-screen p99, ms |
|---|---|---|
| 0.4.0 | 40, 44 | 486, 439 |
| With flow control | 1,174, 52 | 665, 568 |
| With both changes, whose shares were not measured | 21, 29 | 372, 347 |

On an idle machine, three first storms of the last row had a receipt p99 of 54, 39 and 39 ms. The `bench/storm` command that first showed the fault was not run again.
