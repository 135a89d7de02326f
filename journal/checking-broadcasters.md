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

In the flooded house itself, two newcomers' bids waited 1.5 s in line, past their lots' ends, and counted. That house's closes were 1.0 to 1.8 s late. Its bidders who had had a receipt waited 60 to 120 ms.

## The record under faults

Each run had 400 new bids a second in eight sales, and 96 pages over TLS. While broadcasters were well, about three fifths of the bids were decided through them.

| Run | Build | Requests | Violations |
|---|---|---|---|
| `broadcast-faults` | Before the fix | 77,790 | None |
| `broadcast-upgrade`, from 0.6.0 | Before the fix | 54,257 | None |
| `broadcast-faults` | After | 81,204 | None |
| `broadcast-mix-1` | After, with steering | 57,147 | None |
| `broadcast-faults` | Planted: a broadcaster invites bids without naming their sale | | 76 of `sickness leaves time`, and one of `notices come` |

Two mistakes were the checker's own. Its pages hung up with bids unanswered, which each `broadcast-faults` run reported as a missed aim. And the missing notice followed a retry's receipt that was its stream's last message:
the check allowed its second from the lot's first receipt, and now allows it from the first that said `leading`. The three new checks have been seen to fail only on planted records.

## By hand

The same input went to a gateway, a plain broadcaster and one with TLS, in a cluster of two cells.

| Tried | Found |
|---|---|
| 29 kinds of broken, split or large frames, and 22 of request | The same close codes, but that a close frame of one byte gets 1000. A broadcaster adds an `error` before 1002 and 1007, and refuses a frame that comes with the handshake |
| Drafts; revoked, expired, staff's, one sale's and another house's tokens; two houses on one connection | The gateway's answer, or 421. Nothing was shown or taken that a gateway refuses |
| 6,000 bids from a client that read nothing for 6 s, beside an idle reader of 40 lots | One answer each, and the newest states in order |
| Both broadcasters killed 0.7 s before a hard close's storm, with 400 pages | No violation or error. The end moved, and the last page was current after 4.7 s |
| 0.6.0's load tool after the upgrade, beside listed broadcasters | No violation or error |
| The same through `gavel restart` | No violation, but half a minute of 503s. A second cluster shared the cores, and ledgers waited up to 3 s for one, so its times prove nothing |
| Chromium, whose bidder was outbid just as its broadcaster was frozen or killed | "When last heard" after 1.8 s and 0.1 s, and the truth through a gateway after 3.6 s and 0.4 s |

A stream that joins another cell's sale and watches nothing was not invited in 15 s, probably since its lane has no link to that owner to be fit on. It is told to use gateways.
Not tried: 0.6.0's own pages in a browser, an identity provider's tokens, faults across two cells, and pages that are being moved between broadcasters.

## After closes, laps and reads changed

A separately run test repeated this once a close took [one round trip](one-round-trip-a-close.md), and pages' [own reads went in batches](a-crowds-own-reads.md). Some lot ends every 250 ms, so each fault met an end.
The first two runs shared eight saturated cores with each other and with a compiler, so their times prove nothing. The last two used timetables that were not kept, and opened their streams with `?one_house`.

| Run | Requests | Found |
|---|---|---|
| `broadcast-faults` | 80,561 | No violation in the record. But three 503s took 3.2 to 3.3 s, at a gateway that had listened for under 2 s while a ledger was frozen. It was not run again |
| Two new ledgers, then three, beside 0.6.0's gateways, amid sicknesses and failovers | 75,228 | One violation of `notices come`. One bid that was written 154 ms before its end was shut out, while links were impaired; the judge did not count it as read in time |
| Each ledger cut from the others for 0.3 s and for 3 s, then one from everything | 29,851 | Nothing. Closes were at most 54 ms late during the cuts |

**The missing notice is as old as 0.6.0.** Over an impaired link, a receipt that said `leading` came after the `outbid` that followed it, so it was ignored, and its lot was not marked to be followed.
The page moved to another sale, the bidder won through another stream, and this one was not told. Such a receipt now has its lot followed; the run was not repeated.

**By reading: a batch of reads was not counted in the lane's watermark,** though its owner counted it. After a page's first read the counts never agreed again, so closes waited for that lane's own word, as they had before. No bid was at risk.
It is mended, and all three runs had the mend. Closes that were timed between the two changes lack the gain.
