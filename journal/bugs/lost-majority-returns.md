# A majority that a vouch had named as lost came back and gave receipts

**Found by** a separately run test of recoveries.

**How it showed.** Two of three ledgers were stopped, replaced and vouched for. They were started again while the others were down, and a bid of 20 got a receipt on a lot that stood at 1000.

**Cause.** Their witnesses still spoke for their disks, so they were a proven quorum, and needed to hear from nobody who knew of the vouch.

**Fix.** [An absence of 10 s](../absences.md) makes them unproven. They then need every member, and so the survivor that the vouch went on from. A vouch that gives up a quorum first waits those 10 s.

**Cost.** That wait, and the cost of the rule.

**Test.** `AbsenceTest.aStoppedMajorityThatAVouchNamedLostFormsNoSecondGroup`. The script that showed it on real processes no longer did.

**What remains, and why.** A majority that is still running behind a cut goes on. It hears exactly what it would if the third node had died, and then it must serve: that is what replicas are for.
Only a third party could tell it. With an archive that could be the store, but bids would then stop whenever one replica and the store are out of reach together, as in the loss of the zone that has both. That was not built.
Such a majority settles nothing once it has read the archive. `aMajorityThatAVouchNamedLostGoesOnIfItWasOnlyCutOff` shows the rest, and the runbook's first step is to power it off.

**A second fix.** An owner that had read the vouch's fence in the archive said so in the status, and went on giving receipts. It now becomes unproven, as does each successor, until they are no quorum. That needs no lease, so no bid waits for the store.
`ArchiveVouchTest.ownersThatAVouchNamedAsLostSettleNothingAndStopOnceTheyReadTheArchive` shows it. For a majority that reaches no archive, [there is no fix](../what-waiting-cannot-fix.md).

A separate review of that test found a hole. If the survivor owned the shard, it refilled the emptied nodes, and no fence was written. The woken owner saw a history that it lacked, and still gave receipts.
It now stops too, if a member is silent. It first confirms itself with a quorum, so that an owner that was merely replaced keeps its vote. `ownersThatAVouchNamedAsLostGiveNoReceiptIfTheyWakeBesideTheStore` shows it.
One that has just started [reads the archive before it serves](receipt-while-stopping.md#the-rest-receipts-before-the-archive-was-read).
