# A node that was long away must be proven again

**Problem.** Two bugs had one shape. [A machine that is put back with its memory](bugs/restored-with-its-memory.md) forms a quorum with a peer that was away all along.
[A majority that a vouch named as lost](bugs/lost-majority-returns.md) starts again and elects owners. In both, a voter has missed something that takes an operator some time to do, and its disk and witness look sound.

**Rule.** A node that has not run for 10 s, whether stopped or paused, begins a new generation, unproven, before it reads a peer's message.
The witness holds the time at which it last ran, so the count goes on across a restart. With an owner about, the node is readmitted in a round trip. Without one, every member must answer, and one of those knows the truth.

This replaces the rule about a node's own pauses. That looked for a gap in the restored machine's clocks, which a hypervisor need not show. The new one also uses the clock of the peer, which was never put back.

**Cost.** With one of three ledgers lost, a second that is down for 10 s stops the shard until the third returns or an operator vouches. A reboot or a pause already did. A supervisor's restart of a crashed process is quicker, and does not.
Fellows that ran all along [now excuse an absence](bugs/long-stop-beside-a-dead-node.md), as do [those that a working group has taken back since](bugs/restarts-in-turn-stopped-all.md), so this takes both being away.
Each peer's message costs a write of eight bytes to mapped memory.

| Tried or considered | Verdict |
|---|---|
| Count 10 s without hearing any ledger as an absence too | Built, since it covers a peer that was only cut off. A separately run test cut the link between two ledgers and stopped the third for 11 s. All three became unproven, and could not survey each other until the link was mended. `shardsResumeAfterALongStopOfTheOnlyNodeThatTheOthersReach` guards that |
| Count a node as in touch only while it hears half of some shard's voters | Built, since it also covers two of five that are cut off together. With two of five dead, and two survivors that heard only the third, both became unproven in a slow election, and the shard never served |
| Watch the wall clock as well while running, as the rule about pauses did | A separately run test corrected one clock by 12 s while another ledger was down, and every shard stopped. The wall clock now measures only the time between starts |
| Wait only if the whole quorum was away | A lone survivor cannot tell a fellow that was merely down from one that ran on with the third and was put back |
| Treat every restart as an absence | It needs no clock, but then any crash beside a dead node needs an operator |
| Make the node ask seeds and former members too, as after a reboot | The first version did. A cluster that was merely stopped for a minute then waited for an operator if a seed had never been set up. Its witnesses rule out old copies, so it asks only its members |
| Note the time in the witness at once | A crash before the next sync would forget the absence, so it waits for the new generation to be on disk |

**Tests.** In `AbsenceTest` and `RestoredMemoryTest`: `aNodeThatWasLongAwayFormsNoQuorumWithOneThatWentBackUnawares`, `aStoppedMajorityThatAVouchNamedLostFormsNoSecondGroup`, `twoNodesThatAreRestartedPromptlyGoOnWithoutTheThird` and `aStepOfAWallClockStopsNoBareQuorum`.
