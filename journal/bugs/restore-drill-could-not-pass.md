# The restore drill forbade an answer that the manual promises

**Found by** running the drill, which [missed its aims every time](../untraced-alarms.md).

**Cause.** A restored shard has one copy, so it answers `recovering` until other nodes have copied it. A receipt before then could be lost with one disk. The drill's aim was older than that rule, and allowed a bid no such answer.
Its `late refusals` also counted repeats that got `recovering`, and that the checker next sent after the lot had closed, minutes later.

**Fix.** The system is right, so the drill changed, by as little as it could. A bid's `recovering` is allowed only in the phase of the restore, and only if it was sent before its sale decided anything. Any other is still a miss.
Such a copy still counts towards `late refusals` if it was retried within a second. The timetable, load and limits are the same.

**Test.** `test_a_restore_excuses_recovering_only_until_the_sale_decides_a_bid`, in the checker.
