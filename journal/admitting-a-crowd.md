# Admitting a crowd

[The first round](arriving.md) left a crowd of 12,500 pages taking 13 to 16 s, the other watchers at five times their usual p99, and closes up to half a second late.
A run on 97 separate machines then found worse: with no fault at all, gateways collapsed while their pages arrived.

## Where each aim stands

"Idle" is `bench/arrivals` on an otherwise idle 32-vCPU EPYC virtual machine, with prepared nodes, TLS and three or four cases side by side. Each run is a new cluster's first storm, and none had a violation or an unanswered bid.
"Shared" is six cores of a busy Xeon machine, so those figures are hints. The aims for the storm of 300,000 are [with its runs on separate machines](separate-machines.md#against-the-aims).

| Case | Must | Result | Where | Verdict |
|---|---|---|---|---|
| One gateway, 12,500 pages | Twice the floor, and ahead of Bun | p99 60, 57, 113 ms. The floor 40, 42, 81; Bun's `publish` 97, 76, 133 | Shared, [the C rig](joined-streams.md#measured), alternating | Met. Bun with Gavel's sweep, and no bids, is still ahead: 47, 50, 107 |
| The same at 100 Mbit/s | 170 ms | 127, 130, 136 ms | The same | Met there. `bench/arrivals narrow` gave **280 ms** in its one run, which was not traced |
| One of 24 gateways dies | 1.5 s | 543 more pages are current at p99 after 107, 107, 91 ms | Idle | Met with two whole cores. **Missed** on [weak gateways](weak-gateways.md#the-roofline), at 2.8 to 4.9 s with half a core |
| Eight of 24 die | 6 s, none refused | p99 8.8, 8.9, 8.4 s, none refused | Idle, as one of three, before the last step below | **Missed** |
| 12,500 join 6,000 | 10 s, under two dials each | 11.2, 11.8, 10.4 s; 1.8, 1.9, 1.7 dials | Idle | **Missed** on time |
| The others' p99 meanwhile | 3 times their usual | 3.8, 2.5, 3.6 times | Idle | **Missed** |
| That crowd through HAProxy | 15 s, none marked down | 16.5, 13.8, 14.1 s, none down | Idle, before the last step below | **Missed** in one run of three. The tool shared six cores with HAProxy, and stalled for 0.6 to 1 s |
| New gateways with no quorum: slowest error | 3 s | 1.06 s, of 291,920 errors | Shared, one run of `close-gateways-without-quorum`, without TLS | Met |
| Half the phones vanish and return | None refused | None; p99 0.56 s | Shared, one run | Met |
| A command on a frozen gateway | 1 s | 307 to 318 ms, in five bids and five clerk's commands | Shared, the pages' client in Chromium | Met |
| Connections for a page at rest | 1 | Not counted again | | [As before](arriving.md#what-a-page-does-now) |

The misses have one cause, which is the gateway's two cores.

## The roofline

One page's cost, roughly, from a profile of the crowd on the shared machine before any change:

| Part | µs |
|---|---|
| Key exchange: ML-KEM 120, X25519 90 | 215 |
| Signature, tickets and the rest of the handshake's cryptography | 95 |
| Compressing the certificate | 55 |
| Netty's TLS around those | 85 |
| Accepting, and building the pipeline | 50 |
| The upgrade | 35 |
| The token 35, the join and its JSON 55, two reads 55 | 145 |
| 48 first states, and the writes | 100 |
| **On the lanes** | **780** |
| The collector, and the optimising compiler on what is left over | 120, 190 |

The handshakes' cryptography alone is 1.9 s of two cores, and all the lanes' work 4.9 s. The earlier watchers need a third of each lane to stay within three laps, which makes 7.3 s. The shared machine took 6.4 to 9.5 s.
The idle one's usual p99 is about 1.6 times the shared one's, and by that ratio its limit is near the 11 s that it took. So both aims together need a cheaper handshake.

- **Netty compressed the certificate afresh for each client** that offered zlib. That is now off. The load tool offers it and not every browser does, and the gain was seen only in the profile.
- **Giving up ML-KEM** would save 15%. It was not done, because it weakens the default.
- **Resuming** saves only the signature, since TLS 1.3 exchanges keys all the same.

## Each step

`bench/arrivals crowd`, idle. The first three rows ran side by side. The last ran in turn with them, beside other cases, so some of its gain may be its neighbours'.

| Each adds to the one before | All current, s | Others' p99 before, ms | Meanwhile, ms | Receipt p99, ms | Close lateness p99, ms |
|---|---|---|---|---|---|
| The waiting room | 16.7, 11.9, 16.0 | 118, 99, 87 | 592, 843, 592 | 135, 413, 166 | 44, 1,336, 102 |
| Lanes take their own newcomers, with all the day's other changes | 16.2, 14.6, 13.4 | 107, 86, 93 | 512, 533, 486 | 140, 103, 98 | 48, 37, 44 |
| The crowd is swept apart | 14.4, 13.8, 14.2 | 137, 96, 90 | 469, 375, 386 | 143, 85, 92 | 40, 47, 52 |
| **Arrivals get twice the sweep's time** | 11.2, 11.8, 10.4 | 94, 137, 90 | 360, 345, 328 | 81, 77, 63 | 37, 32, 71 |

- **Sweeping the crowd apart has a price** that the load tool does not measure. By design its prices can take six times as long as the others' until it is in, so up to about 2 s here.
- It first seemed to gain nothing, and one run with no pacing did far better. The sweep forgot the time that it was owed whenever the pacer held it.
- The line empties between waves of redials. The whole crowd then joined the others' lap too soon, which fits spikes of a second in the timeline. So a crowd lasts until 2 s after the line was last long.
- The newest go first, so that a bid on a new connection need not wait for the crowd. While redials come faster than they are served some still wait, and the slowest such bids took 4 to 5.6 s.

## Closes waited for handshakes

The waiting room dealt connections at the pace of one lane's turns. Their hellos could then queue inside either lane, where waiting input counts as a possible bid. But a client has no key until its hello is answered.
So hellos have a rank that holds no close, and each lane takes a connection only when it has time. The benchmark now closes 100 lots in mid-crowd.
With no crowd closes are seen after about 10 ms, so **a crowd still costs them 20 to 60 ms**, presumably in longer turns and the collector's pauses. Through HAProxy, beside a stalling tool, they were seen after 68, 125 and 214 ms.

Without TLS, a connection that waits to be accepted may hold a bid. The marker that follows it waited for 16,384 connections where Linux queues 4,096, and a close waited for up to three markers in a row.
A sole gateway was flooded with connections until 25 s after an end, once for each cell, on the shared machine. No end moved.

| The close was late by, s | Before | After |
|---|---|---|
| TLS, and the gateway stopped for 90 ms in 100 | 0.99 | 0.05 |
| Plain | 2.56 | 0.63 |
| Plain, and stopped for 90 ms in 100 | Until the flood ended | **14.5** |

That last wait fits reading one queue at a tenth of the speed. Cutting it short would close the lot on bids in that queue, so it stays.

## The collapse

**Problem.** On two-core machines, 34,000 and 178,000 of 500,000 connected pages left gateways that were only busy, and added themselves to the other gateways' crowds.

**Cause.** A beat was due after 40 ticks, and each tick was planned 50 ms after the last had run. With ticks 13 ms late every page pings, pings get 1 ms a turn, and half a second later the page dials elsewhere.
Beats also waited for the paced sweep. Ticks now make up for lateness, and a beat goes ahead after 200 ms. A full gateway also called the roll every 5 s, and shook hands at full rate with those whom it then refused.

Two gateways each had two lanes on one core, beside two busy loops, and 6,000 more pages came to one of them. Each cell is one run. The second column also has shorter turns for arrivals, and the tool's longer backoff.

| Connected pages that were cut off | Before | After |
|---|---|---|
| 20,000 connected | 14,909, and some newcomers never got in | 0 |
| 15,000 connected, and room for 16,000 | 2,594 | 95 |

The 95 are probably watchers that stop reading on purpose, and so miss a roll call. That was not checked.

**A mistake on the way** was in the build that collapsed. A waiting connection had no handler, so Netty logged a stack trace for each dial that gave up.

## The load tool

- A worker makes a page's keys in 0.3 ms and joins it in 1.5 ms. Newcomers' keys are now made beforehand, which cut the workers' longest stall from over 1 s to 0.2 s on the shared machine.
- A dead gateway's 12,000 pages were played by two threads, which need 9 s for that. So much of the earlier 13 s was the tool's. `--redials` gives them eight.
- HAProxy ran out of ports beside clients that bind their own. The benchmark's balancers now have theirs.

## HTTP/2

Chromium loaded the bidder's page six times each way, from a real gateway behind HAProxy, which ended TLS, over a relay with a round trip of 100 ms. The stream went straight to a gateway. The first, cold pair is left out.

| | Connections | The stream's first message, ms | Last response, ms |
|---|---|---|---|
| HTTP/1.1 | 2 or 3 | 584 to 598 | 855 to 860 |
| HTTP/2 | 1 | 584 to 606 | 763 to 776 |

**The earlier guess, that little was left to gain, was half wrong.** The first price comes no sooner. But the catalogue comes a round trip sooner, and a first visit costs one or two handshakes fewer, which the load tool's newcomers leave out.
It is not built: the gateway's ranks and dates assume one request at a time on a connection, and a bid's copies must not share one.

## Still open

Strangers can take all of one sale's room for watches (`WatchesTest`). An owner would have to be told which watches a bidder wants, and that was not tried.
