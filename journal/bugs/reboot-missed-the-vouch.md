# A test's reboot came after the vouch that it was meant to interrupt

**Found by** the gate. It is a fault in a test.

**How it showed.** One seed of `VouchTest.itOutlastsARebootInTheMiddle` waited for ever, after unrelated changes had moved the simulator's timing.

**Cause.** It rebooted a node 900 ms after the vouch began. By then every shard had an owner and the operator's command had ended. A reboot after that, with a third node lost, [needs another vouch](../waiting-for-a-minority.md), which is an open bug with its own test.

**Fix.** The reboot comes at the same times, or as soon as every shard has an owner if that is sooner, which is before the operator has seen it done.
It first stopped at the first owner, and a second reader found that narrower than the old test.

`aRebootAtAFixedTimeNeedsASecondVouchOnlyIfTheFirstHadFinished` keeps the first timing. It allows a second vouch only if every shard had an owner before the reboot, and the node then waits for the lost one alone.
