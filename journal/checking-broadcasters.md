# Checking broadcasters from outside

**Problem.** A [broadcaster](broadcaster.md) has its own transport and [its own leases](bidding-at-a-broadcaster.md), and the outside checker had never sent one a bid.
A separately run test taught it to, and tried bad input and floods by hand. Everything ran on five cores of a busy machine, so the times only guide.

## One house's flood delayed another's closes

400 accounts of one house sent about 115,000 bids a second to one broadcaster. Another house's bidders bid there 300 ms before each of four ends.

| The other house | Receipts, ms | Closes, ms late |
|---|---|---|
| At a gateway, one run | 20 to 170 | 70 to 440 |
| At a broadcaster, two runs | 190 to 710 | 50 to 1,270, and five of eight over 900 |
| The same after the fix, two runs | 50 to 160 | 60 to 240 |

[Backlogs by house](backlogs-by-house.md) had reached only the gateway. A broadcaster kept every stream that may bid in one queue, and the marker that times unread input went through it, so its wait held every house's closes.
Those streams now wait in the gateway's `Line`. The marker passes a socket once it is in line, and each share's wait is reported and dated by the marker's own thresholds.

A gateway's `Deferral` for each socket was the other way, and was not built. It gives a bid that waited a span for its date, where the kernel knows the moment, so an ordinary storm would have moved ends.
The ordinary storm was not timed against this change.

A client that reset its connection before an HTTP answer also made a broadcaster log an error with a stack trace, since Netty reports that as an unchecked exception.
