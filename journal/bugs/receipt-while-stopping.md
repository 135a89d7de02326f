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

## The rest: receipts before the archive was read

In those nine runs the receipts came within about 100 ms of the election, which is about what the reading takes. With the store down they went on. So the test rested on a race.

| Option | Verdict |
|---|---|
| Every new owner beside a silent member waits for the store | Every failover from a dead node would wait for it, and stop while it is down |
| The same, with a limit | It keeps the hole |
| A replica that has just started waits for the store | A crash beside a lost zone, which held a ledger and the store, would stop the shard |
| It waits only if every voter that it hears has just started too, and one is silent | Chosen |

**Fix.** Each replica starts in doubt (`StartDoubt`), says so in its node's heartbeats, and does not become the owner meanwhile. The doubt ends when it has heard every voter, or one that is not in doubt, or has been proven by a survey.
Failing that, the leader reads the archive's end. It serves if its log holds that, and otherwise becomes unproven. An operator's `--no-old-disks` ends the doubt too.

**Wrong guess.** The first version looked only for a later epoch. But a survivor that owns the shard refills the emptied nodes in the old one, so the leader must compare its log with the archive's last entry.

**Result.** The test's play gave no receipt on 120 of 120 seeds, a third of them with the store down.

**Cost.** When every ledger restarts and two elect a leader before the third is up, the first receipt waits for the third's heartbeat or one reading of the archive's end. With the third dead and the store down too, they wait for either, or for an operator.
A failover, a single restart and a reboot wait for nothing new. The rule can only delay an owner, so the model of consensus is unchanged.

**Tests.** In `ArchiveVouchTest`: `ownersThatAVouchNamedAsLostGiveNoReceipt`, `twoThatRestartBesideASilentThirdAndNoStoreWaitForEitherOrAnOperator` and `restartsInTurnBesideADeadLedgerNeedNoStore`.

**What remains.** Lost nodes of which one never stopped, or was put back with its memory, [cannot be told from a working majority](lost-majority-returns.md) until they read the archive. Nor can any in a cluster that has none. `lostOwnersThatServedOnWithoutTheStoreStillGiveReceipts` shows the first.
