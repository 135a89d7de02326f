# A hand-over to a restarted node forgot a gateway that had just been cut off

**Found by** tracing the simulator's [22 failures of `IN_TIME`](../loosened-checks.md#seeds-with-few-kinds-of-fault), which had all been put down to
[gateways that look dead](gateway-that-looks-dead.md). All 22 replay at `943e8a0` with the simulator's changes of `65dce13b`. For each, the trace gave
the bid's attempts, and the times for which each ledger node had not heard the gateway that first read it.

| Faults | Seeds | The gateway |
|---|---|---|
| `HAND_OVER,PARTITION` | 57, 296 | Had been cut off for only 1.4 s and 0.5 s when it read the bid. **This bug** |
| `HAND_OVER,PARTITION` | 64, 81, 108, 128, 237, 382 | Was on a split's minority side, and unheard by the majority since 3.4 s or more before the end |
| `PAUSE,PARTITION` | 128, 256, 270 | The same |
| `SILENT_DROP,CRASH,PARTITION` | 81, 105, 145, 202, 236, 383 | The same |
| `PAUSE,PARTITION` | 339 | Had been heard by no node for 5.8 s at the end |
| `BAD_WEATHER,OLD_OWNER_WAKES` | 196 | Had been unheard by the owner for 2.7 s when the lot was created, which lasted 1.2 s |
| `SILENT_DROP,UNREACHABLE,GATEWAY_PAUSE` | 86, 284, 311 | Woke from a stall of over 3 s about 0.35 s before the end, and took 0.8 to 1 s to reach the owner |

So in 20 the gateway had outlasted the 1.5 s for which an owner waits and the 2 s that it then gives back. `IN_TIME` was not changed.

**How it showed.** In seed 57, a gateway was cut off from the owner. Another node restarted, and was handed the shard 1.4 s into the silence, just before
the old owner would have logged a gap. It closed a lot 0.3 s later, and the gateway's bid, read 390 ms before the end, got `closed`.

**Cause.** The lanes that an owner waited for were those that its node had heard since it started, and a planned hand-over logs no gap.
[An earlier fix](hand-over-forgets-gateway.md) covered an heir that remembered the lane. In a rolling restart, the heir has often just started.

**Fix.** The lanes that a shard waits for are leases in its log, so every owner knows them.

**Test.** `RestartedSuccessorTest`. Before the fix it failed, and passed with either the restart or the hand-over left out.
