# Trying the old bugs on 0.5.0

Separately run tests left 140 scripts, each of which tries one bug or suspicion on real processes. Leases, cells and the new storage replaced much of the code that had fixed those bugs,
so every script was run on a prepared build of e1ffbcd9. That build lacks the release's last fixes. The machine had one to six times more work than cores throughout.

106 scripts held at once. None of the other 34 showed a loss or a wrong answer beyond [the stated limits](../docs/promises.md#what-they-assume), but one shows a delay that is still open.

| Scripts | Why they did not hold | What a further run showed |
|---|---|---|
| 3 | The machine lacked a tool | They held once it was installed |
| 6 | The machine was starved | Five held unchanged under less load. The sixth, which fills an idle ledger's log, held when cut short at 2.4 of its 2.6 million entries |
| 6 | The JavaScript client has moved | They held with the new path |
| 4 | They roll forward from 0.2.0, which is [now refused](previous-release-only.md) | They held from 0.4.0 |
| 4 | They vouch without the bookings | With them, three held. The fourth showed a stated limit: a shard with too few proven replicas waits for a vouch, which then kept the receipt |
| 2 | They wait for one replica of three to be called healthy | They held when they waited for it to serve |
| 1 | Its hand-made webhook names no cluster | It held with empty books |
| 1 | Its restarts never made the repaired node an owner | It held when that election was forced |
| 4 | They expect gateways to behave as they did before [leases](leases.md) | They held when they allowed for probation, for a closed stream and for a pause that waits |
| 2 | Their bidder retries at a sick gateway, which the promises do not cover | The bid was accepted in every try that was retried at a sound one |
| 1 | A flood of large saves delays bids | It is open; see below |

## Two alarms that looked like wrong answers

**A bid that was read in time got `closed`,** when its gateway died during a hand-over. A trace showed that the end had moved by over 4 s. The bidder's copy got a 503 from the sound gateway,
and the script then spent 20 s on the dead one. Retried at the sound gateway after 1 s, the bid was accepted in five tries of five.

**A pause revived a lot that had ended.** The script means to freeze a gateway for 0.9 s, but thaws it only after the pause is answered. The pause now waits for that gateway's watermark,
so the freeze grew to 1.6 s, which is a real gap. When a timer thawed the gateway after 0.9 s, the end stood.

## Still open: large saves

One admin saves lots of 210 KB on 1,200 connections for 20 s, while somebody bids in another sale. No bid should get `outcome_unknown`. [The fix for this](bugs/large-saves-fill-queues.md) left little margin on a busy machine.

| Release | Runs that held | Longest time with no bid decided, s | Saves stored |
|---|---|---|---|
| 0.5.0, beside other heavy scripts | 0 of 2 | 9.4, 19.3 | 0, 75 |
| 0.5.0, with at most two beside it | 1 of 3 | 4.4, 2.3, 4.5 | 983, 1,016, 1,449 |
| 0.4.0, with up to three beside it | 3 of 3 | 2.3, 2.3, 2.2 | 1,654, 1,794, 2,202 |

"Stored" counts the saves that were confirmed. No node died. The machine's load was not controlled, so this suggests a regression without proving one.
In thread dumps, the ledgers were mostly hashing commands and answers, or encoding and decoding the lots' text. 0.4.0 was not profiled, so the cause of the difference is unknown, and no fix was tried. It was [mended in 0.6.0](bugs/large-saves-queued-at-the-ledgers.md).
