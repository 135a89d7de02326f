# An owner gave receipts after the archive had shown it to be lost

**Found by** `ArchiveVouchTest.ownersThatAVouchNamedAsLostGiveNoReceiptIfTheyWakeBesideTheStore`, which began to fail when other changes moved the simulator's timing.

**How it showed.** Two ledgers that a vouch had named as lost woke while the third was down. One became the owner at 360 ms, and had read a history that it lacked at 420 ms. A bid got a receipt at 450 ms, and the owner stopped at 460 ms.

**Cause.** Such an owner waited for its next tick, and then [confirmed itself with a quorum](lost-majority-returns.md) before it stopped. It answered bids all the while.

**Wrong guess.** The suspects were the changes to consensus, the archive's tail and routing. But 0.7.0 has the hole too, and passed the test by the timing of its seed.

**Fix.** The owner decides as soon as its reading of the archive ends, and answers no command from then on. Those commands stay in flight, so their senders hear that the outcome is unknown.

| The test's play on other seeds | Runs with a receipt |
|---|---|
| 0.7.0, seeds 3 to 59 | 29 of 57 |
| Before the fix, seeds 2 to 59 | 24 of 58 |
| With the fix, seeds 0 to 39 | 9 of 40 |

**Cost.** One test of a flag for each entry that an owner applies. An owner that was merely replaced, and reads such a history, leaves its last commands to be retried.

**Test.** The one that found it, unchanged.

**What remains.** An owner gives receipts until it has read the archive. In those nine runs they came within about 100 ms of its election, which is about what the reading takes. So that test still depends on the reading's winning a race with its bid.
`ownersThatAVouchNamedAsLostGiveReceiptsUntilTheyReadTheArchive` shows the limit with the store down.
A new owner beside a silent member could wait for the store. Every failover from a dead node would then wait for it too, and stop while it is down, or keep the hole if the wait had a limit. That was not built, and the operator must still power off whatever a vouch names as lost.
