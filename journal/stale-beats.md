# Server time after a gateway's pause

**Problem.** A gateway takes each ledger's beat as that ledger's time now. After a pause its sockets hold beats that are
as old as the pause, and it answers waiting pings between reading them. A client then counts down against a time that is
seconds slow, and shows time left on a lot that has none. With three real ledgers, SIGSTOP on the gateway, and eight
streams pinging as it woke:

| Pause | Slowest `server_time`, before | After |
|---|---|---|
| 3 s | 1,128 ms | 19 ms |
| 8 s (twice) | 6,417 and 6,072 ms | 8 and 7 ms |
| 15 s | 13,355 ms | 7 ms |

**Options.** Delay only ever makes a beat look slow, so the highest reading is the best. Only the last was built.

| Option | Why not |
|---|---|
| Never let the time fall | Ledgers run 5% slow to lose a lead, and a node that starts with a wrong clock must be able to take it back |
| The highest reading of the last two seconds | After a pause, every reading in the last two seconds is a stale one. It would also trail the 5% by 100 ms |
| Time each beat by a round trip | A new message on every link, to learn what the monotonic clock already knows |
| **Believe a fall of over 20 ms only after 2 s of beats that agree** | A true step back is followed 2 s late |

The 2 s are counted in time spent listening, with each silence capped at 250 ms, or the pause itself would count as the
proof. The minute after which a silent node is forgotten is counted the same way. Otherwise a pause of over a minute
would forget every node, and their stale beats would be taken as first readings.

A suspended machine, whose monotonic clock stops, is [another case](bugs/countdown-slow-after-suspend.md).
