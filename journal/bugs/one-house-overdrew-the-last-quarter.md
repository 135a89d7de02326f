# One house's watches overdrew the last quarter of a gateway's memory

**Found by** a separately run test of [the shares for accounts](../free-accounts.md).

**How it showed.** At a gateway with a heap of 256 MB, 22 of one house's streams each joined 100 lots with long titles at once. Another house's admin, and its bidder with a receipt, could then watch nothing.

**Cause.** A watch is let in at 1 KB, and its lot's state, here 16 KB, came later. That was counted against the last quarter whatever the room, so nothing was free for any share. Streams with tokens are sent away only at 9/8 of the budget, so nothing mended it.

**Options.** Sending away the share's largest watchers would free the memory. But a feed counts against its first watcher, who may have left, so the wrong pages could be closed without end. It was not built.

**Fix.** A share is counted only up to its limit, where it is refused anything more. The rest is an overdraft of the whole budget, as strangers' late states already are, and has the same bound.

**Cost.** None in time. As before, other houses' streams get 16 watches each while over 7/8 is used.

**Test.** `ScreenTest.norDoTheyTakeOthersRoomByAllJoiningLargeLotsAtOnce`.
