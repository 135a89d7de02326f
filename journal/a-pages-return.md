# What a page's return costs a broadcaster

**Problem.** After every server restarted, 300,000 pages were current again after 38 s at p99, against a Must of 25. When a zone died, its pages needed 14 to 20 s, against 8.
Each two-core broadcaster must take 13,600 pages in the first case, and 4,500 in mid-storm in the second. [The pages' own dialling](returning-crowd.md) has its own entry. This one is the server's side.

## Method, and its limits

The rig is [`bench/throttled`](../bench/throttled.d/README.md) with a prepared broadcaster and TLS, at a quota of 1.4 or 1.5 cores:

    SMALL=broadcaster bench/throttled hot-lot --watchers 100 --newcomers 13600 --bids 20 --bidders 4 --seconds 12 --no-steering
    SMALL=broadcaster RESTART=0 bench/throttled hot-lot --watchers 13600 --bids 900 --bidders 84 --redials --no-steering
    SMALL=broadcaster DIES=KILL SURVIVORS=2 bench/throttled hot-lot --watchers 13650 --bids 1400 --seconds 5 --bidders 84 --redials --no-steering

I call these the crowd, the restart and the zone. They ran from a copy of the script that also sampled threads and packets, and left the other servers unprepared.
The machine's load average was 30 to 60 on 32 cores, and the same code took from 700 to 1,060 µs a page. **So most changes have one or two runs each way, not three, and a time that differs by under a tenth shows nothing.**
Packet counts, and shares of one profile, are steadier.

## One return

This is one profile of the crowd, after the first five changes below. Its shares are scaled to the 1,015 µs that the process spent on a page in that run. System calls are counted from the code, and packets from a capture at an MTU of 1,500.

| Phase | µs | System calls | Packets | Bytes in, out |
|---|---|---|---|---|
| Accepting, and polling | 30 | 2 | 3 | |
| Key exchange: ML-KEM three fifths, X25519 two | 285 | | | |
| The rest of TLS: signature, two tickets, Netty's engine, Finished | 140 | 3 | 8 | 1,510, 2,250 |
| The upgrade | 50 | 2 | 3 | 540, 130 |
| The token, and the page's place | 75 | | | |
| The join of 48 lots: its JSON 50, its watches 75 | 125 | 1 | 1 | 690 |
| `signed_in` and the first states, with later beats and updates | 40 | 2 | 3 | 1,110 out |
| The read of its bids, with the ledgers' links | 85 | 2 | 3 | 110, 110 |
| `send` and `recv` for all of those | 90 | | | |
| The collector, and the rest | 95 | | | |
| **The process** | **1,015** | **12** | **21** | |
| The tunnel, with later beats and updates | 260 to 310 | | | |

The owner is not a limit. A lane confirms all its joins to a sale with one round every 20 ms, and sends [reads in batches](a-crowds-own-reads.md). While 300,000 pages returned, the ledgers' busiest threads averaged 0.2 to 0.4 of a core.

**What a browser sends.** Chromium 156 sent hellos of 1,911 bytes, or about 2,250 with a ticket, with shares for both X25519MLKEM768 and X25519. Its WebSockets resumed a session at the same name and port, and at no other name or port, even under one wildcard certificate.
So the ticket keys that the cluster already shares help only a page that returns to its own broadcaster. TLS 1.3 exchanges keys all the same, so resuming saves the signature and the chain, which is under a twentieth here. A public chain is longer than the rig's, and an RSA key far dearer.

### The floor

A full-size broadcaster gets 1.4 busy cores in all. The rest of this is estimated from those runs' counters, and was not measured by itself.

| For each page | ms |
|---|---|
| TLS, which is BoringSSL's | 0.4 |
| 14 packets at an MTU of 60,000, and their system calls | 0.5 |
| **The floor** | **0.9** |
| Gavel's own work | 0.6 to 0.9 |

That is **9 s for 13,600 pages and 3 s for 4,500,** if the machine does nothing else. As built it is about 16 and 5. The prototype's 12,500 in 11 s was therefore near the floor.
But the machine does much else. Beats alone kept 0.7 of a core busy with 13,600 idle pages, and compiling took 5 to 7 s after a restart. **My wrong guess was that the handshake was the cost.** It is about a quarter.

## What changed

| Change | Gain | Cost |
|---|---|---|
| **The port opens first,** and a thread accepts into a list until the lanes start (`Port`) | At full size it opened 2 to 4 s after the kill, and not 8.5. The rig's pages dial 1.5 to 1.6 times | A page may wait at a broadcaster that is starting, where it was refused |
| **Hellos are answered on a second thread** (`Hellos`), 16 at a time and at most 64 ahead | The crowd: 14.9 s to 12.5. The lane: 1,059 µs a page to 606, with the process unchanged | A thread for each lane. It gains only where there are more cores than lanes |
| **Gavel's own tokens** are checked with a kept key and no parsing of their header (`OwnKeys`) | 62, 61, 55 µs to 34, 34, 28, alternately, under the quick compiler | HS256 is a few lines of Gavel's, and not the library's |
| **Three trims:** ASCII skips the UTF-8 check, versions make no error text, and places compare directly | They were 1.1, 0.9 and 1.7% of the process. The last is not all saved | None |
| **Acknowledgements go with the answers** (`TCP_QUICKACK`) | 23 packets up to the first states, to 18, in single captures | A client that leaves Nagle's algorithm on may wait 40 ms once |
| **Handshakes go on while the ledgers are away, and streams wait** until tokens can be taken, for 15 s at most (`Newcomers`) | In one run with late ledgers, it had stood idle for 5 s. It now shakes hands meanwhile. By the code, pages that joined too soon also signed in again each second, and were then sent whole states | One that is cut off as it starts shows its pages nothing for 15 s |
| **One that has no room closes a crowd before its handshakes,** all but the last 256 | Not timed | A health check or a bidder who would outrank a holder may be reset with them |
| **Far ends that move later wait** for the crowd, or 10 s (`FarClocks`), and `clocks` messages are kept for 12 cohorts | The zone: 17 MB a second to 7, and 4.9 s to 4.5 and 3.9. The two were timed together | A countdown of over 30 s may be early for 10 s |
| **A lull** replaces beats while a crowd queues | See below | A watcher then finds a silent broadcaster after 7 s, not 3. A page with a bid at stake ignores it |

**The jam fed itself.** A jammed door makes the owner [log a gap](one-outage.md) every 1 to 5 s. Each moves all 48 lots of every page that is already in, which took a third of the lane in the zone.
Pages that had come between different gaps needed different messages, so the one that was kept seldom fitted.

**The rig could not show what the lull gains.** Its bids go on throughout, and an update ends a lull: at a quota of 0.7, with a load tool that stalled, the crowd took 18.1 and 19.7 s without and 18.8 with, and the restart 12.7 and 12.6 against 11.6 and 12.6.
It does work there: 13,600 pages were quiet at 1,100 packets a second, where beats take 14,000. The reason for it is at full size, where admissions fell to about 350 a second as a broadcaster filled.

## What failed, or was not built

- **Compiling the recorded code only when it is used.** In the restart it cut the compiler from 7.6 s to 3.3 and 3.2, and the return from 16.1 s to 12.7 and 12.6. I landed it before I had timed a storm, which was a mistake.
  A first storm then took 436, 620 and 365 ms against 297, 290 and 324. A smaller recording, compiled eagerly, replaced it.
- **Giving up ML-KEM** would save a sixth of the process and 1,088 bytes. Doing so only under load would let anyone who can make a crowd weaken the rest.
- **Resuming with TLS 1.2** needs no key exchange, but then whoever gets the cluster's secret can read the recorded streams.
- **One ticket and not two** would save half a percent, and no packet.
- **Sending `signed_in` with the first states** would save about 2.5%. It was left, since it holds a refusal for the owner's answer.
- **Answering a join from what the lane holds** would save almost nothing, and a page could then see an older state than another had.
- **Serving those with a bid in hand first.** Nothing in a browser's hello can say so. Their bids go to [the gateways' doors](bids-first-at-the-door.md) meanwhile.
- **A shorter wait before a restarted broadcaster invites bids.** It still needs 5 s of timely heartbeats. At full size that put bids on streams 3 to 11 s after their pages were current, because the owner kept stalling. A lease that is taken then may expire, and move ends again.
- **Sending newcomers on when the line is long.** At full size a zone's survivors got from 3,050 to 6,800 pages, and the fullest set the p99. But a broadcaster cannot tell that from a pool that is all overloaded, where each refusal adds five packets and a dial. The rig has one survivor, so it could judge neither. This is the next thing to try.
- **The sweep's share** is unchanged. With hellos on their own thread, the same share of the lane lets in more pages.

## The order

A broadcaster serves the first to come, skips those who have hung up, and finishes upgrades and joins before it begins more handshakes. It did so before, and only a gateway served the middle last.
It accepts at once, so the kernel's queue of 4,096 overflows only when the process is out of files.

## Where it stands

| In the rig, with all but the smaller recording | Current again, p99, s | Dials a page |
|---|---|---|
| The restart | 11.6, 12.6 | 1.6 |
| The zone | 4.3 | 1.06 |

At full size, these are single separately run storms. They include other changes too, to the pages and to how servers start.

| Current again, s | Median | p99 | Must | Dials a page |
|---|---|---|---|---|
| Every server restarts, in 0.7.0 | 24.6 | 37.8 | | 10.7 |
| With hellos on their thread and the early port, and no timers | | About 32 | | |
| **With all of these** | 11.3 | **21.4** | 25, met | 2.1 |
| A zone dies, before the lull | 5.3 | 15.8 | | 2.1 |
| **With all of these** | 3.9 | **13.1** | 8, **missed** | 2.0 |

In the zone, the median server's own p99 was 8.9 s. What stands in the way is the uneven spread, and then the machine: 4,500 pages need about 5 s of it beside the storm.
