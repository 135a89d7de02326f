# Pages and streams that lived through a recovery kept what it had lost

**Found by** a separately run test of the clients. Each takes a vouch or a restore that loses a change.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A page said that a lost sealed bid "is saved" | The board forgot only sold lots that had left the bidder's list | It forgets a bid of an earlier epoch that the list lacks, and the page says that it was lost | `board.test.js` |
| A strike that was made again sent no `bid_dropped`, and no `outbid` on the re-offer | The watch remembered for good that it had told of a carry | It remembers the version at which it told | `StreamNoticeTest.aStrikeThatARecoveryLostIsToldAgainWhenItIsMadeAgain` |
| The Java client's `follow` never reached the second re-offer | It followed once | Likewise | `LotStreamTest.aReofferThatARecoveryLostIsFollowedWhenItIsMadeAgain` |

All three now ask whether the version's epoch has changed. Waiting for a state with no re-offer was proposed too, but a stream may skip that state.
Forgetting every lot that has left the list would be wrong: a paddle that a hammer named by mistake also leaves it, and no bid of that bidder's was lost.

**Cost.** Each watch of a bidder's that is not plain holds a long in place of a flag. The clients now know where a version keeps its epoch.
