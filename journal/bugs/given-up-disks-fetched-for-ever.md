# Disks whose commits a vouch gave up fetched the new log for ever

**Found by** `LostCellTest.oldMachinesThatReturnInTheMidstOfItLoseNoSettledClose`, when other changes moved its timing. It had passed only while the old disks held no commit that the archive lacked.

**How it showed.** Two old machines returned beside one replacement of a restored cell. They stayed unproven and awaited nobody, and a second vouch changed nothing.

**Cause.** Only a leader's messages and snapshots were compared with a replica's commits. With no leader, the fetch found that the logs differ at a commit, and silently tried again.

**Fix.** A survey's or a fetch's reply is compared too, if its log reaches into a later epoch. The node then sets its folder aside, as it does under a leader. The replica takes nothing from such a reply, so the model is unchanged.

**What remains.** The second vouch can ask for `--bookings`. My reading is that its owner has then come from a fellow's snapshot, and cannot compare that with the archive's end. I did not confirm it.

**Tests.** `oldMachinesWithCommitsThatItGaveUpFindThatOutWithNoLeader`. The older test now waits for the archive before it copies the disks, which it had assumed.
