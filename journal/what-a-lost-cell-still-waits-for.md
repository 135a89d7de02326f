# What a lost cell still waits for

## One unreadable shard

One shard with no sound snapshot stops the vouch for its whole cell. That takes less than damage: a shard that was formed while the store was down did it in a run on real processes.

The attempt let the others go on once their archives had stood still, and left out those that no replacement could read. In the simulator they got owners. But an idle shard's archive stands still while its cell is alive, and [only a busy one shows life](lost-cell.md#a-cell-that-is-only-cut-off). With the cell only cut off and its busy shard unreadable, the attempt gave up both idle shards, where the command now refuses and changes nothing. It was undone.

A remedy needs a sign of life that does not depend on reading that shard, such as the names of its newest objects. `LostCellTest.oneUnreadableShardStillKeepsTheOthersWaiting` pins the wait, and `noIdleShardIsGivenUpWhileALiveCellsBusyOneIsUnreadable` fails with the attempt.

## Lots that stayed unsettled

In [one drill](checking-lost-cells-and-homes.md#a-lost-cell), 15 lots were unsettled after 200 s, and the guess was that the cell had no gateway. The drill was run twice more, with the old ledgers killed.

| The cell's gateway | Seen |
|---|---|
| Killed too | 13 of 20 lots were unsettled after 200 s. The three that were read were still open, and their ends had been moved into the future. No shard had a close to settle |
| Running | 17 had settled after 60 s, in the order of their ends, when that run stopped waiting |

So the guess holds, and no settlement was stuck. [Lots wait for a cell's gateways](../docs/cells.md), which the procedure for a lost cell starts. The status says `Healthy` meanwhile.

## Not tried

A new sale can be put in a cell for 2 s after its loss. Asking the shard's owner first would only shorten that to a round trip. Old machines that wake at the fence still cost an operator's `--bookings`, and [fencing first](archive.md#a-vouch) failed earlier.
