# What no rule can fix, even by waiting

Several known issues come in pairs: a stop in one run, and a lost receipt in another. Each row below is two runs in which the running processes hold the same bytes and hear the same messages **for as long as they care to wait**.
They are deterministic but for chance, so they act alike in both. If they ever serve in the first, they lose a receipt in the second. A timeout of any length changes nothing. The only choice is which run to fail.

## Where Gavel stops

| The harmless run | The run that would lose a receipt | Tests |
|---|---|---|
| C is dead, and A reboots | A and C commit while B lags. C is cut off, and A reboots on an older disk. [More](waiting-for-a-minority.md) | `waits_for_a_minority.py`; `RecoveryTest` |
| C is dead, and A and B are both stopped for 10 s | Meanwhile a vouch went on from C, which is now silent | `AbsenceTest.twoNodesWhoseLongPausesOverlapWaitForTheThird`; `aStoppedMajorityThatAVouchNamedLostFormsNoSecondGroup` |
| With no archive, three of five nodes return from a power cut, or a seed never existed | The silent ones hold the shards by now, and these disks are old. [More](bugs/silent-nodes-stop-all.md) | `two_silent_nodes_stop_all.py`, `silent_seed_stops_all.py`; `FormerMembersTest` |
| A and B reboot while the archive's store is down. C never stops | C is cut off, A and B commit, and both reboot on disks from before that | `ArchivePowerCutTest.twoRebootedNodesWaitForTheStoreThoughTheThirdNeverStopped`; `aMemberThatNeverStoppedCannotSpeakForTheDisksOfTheOthers` |

For the last row, the plan was to let a member that never stopped stand in for the store. The second test plays that out, by giving the word that ends the wait, and the lot's price falls. C's own disk is current, but C knows nothing of what it missed.
Its count of the others' syncs does not help either, since the copies are from after it last heard them. So the wait stays.

### The check that a power cut with the store down stops no bid

0.5.0 had a test that cut the power of three ledgers and the store, started the ledgers, and required a receipt. It was replaced when ledgers began to wait for the store. An archive is meant to keep receipts safe even if most disks are put back. Given that, the check was wrong, since it required a lost receipt. A cluster with no archive still goes on.

`goingOnAfterAPowerCutThatTakesTheStoreTooWouldLoseAReceipt` shows this with the same seed and steps. It copies the disks at the cut, and starts from those copies twice with the store down. The first start is the old test's.
A bid gets a receipt between the two. The nodes cannot tell the starts apart, and if they go on at the second, the price falls. A note beside the secrets would not help, since a whole machine goes back with it.

What the old check rightly required is still required:

| Requirement | Test |
|---|---|
| No receipt is given in the wait, the status says why, and the bid that waited has its receipt within 3 s of the store's return, with no operator. The old check set no such time | `afterAPowerCutThatTakesTheStoreTooBidsWaitForItOrForAnOperator` |
| The store is not needed if most machines kept their power, or if only processes stopped | `aPowerCutStopsNoBidIfItSparesMostNodesOrTheStore`, `aLongStopWithNoRebootNeedsNoStore` |

Bids do stop where 0.5.0 took them. That is the price of the fix.

## Where Gavel goes on

Here a stop in the first run would last until an operator came, and the first run is an everyday fault.

| The everyday run | The run that loses a receipt | Test |
|---|---|---|
| C dies. A and B must go on, which is what replicas are for | C was only cut off, and an operator vouched that A and B were lost. They have a gateway and bidders, and cannot reach an archive. [More](bugs/lost-majority-returns.md) | `AbsenceTest.aMajorityThatAVouchNamedLostGoesOnIfItWasOnlyCutOff` |
| C is cut off, A crashes and restarts, and B dies | A ran on with B, and was put back with its memory to a moment after C last heard it. The hypervisor moved its monotonic clock on by all the time that was undone. [More](bugs/restored-with-its-memory.md) | `RestoredMemoryTest.aReturnThatNoClockShowsIsStillBelievedByAPeerThatWasCutOff` |
| A cluster with no archive loses power, and all its machines return | They are copies of whole machines, notes included, from before other nodes took their shards. Those are silent. [More](bugs/old-disks-of-moved-shard.md) | `old_disks_form_a_second_group.py` |
| The same | They are copies from before a restore, whose cluster is silent, and the secrets pin no id. [More](bugs/wrong-cluster-believed.md) | `RestoreTest.aGatewayWithNoPinBelievesOldMachinesIfOnlyTheyAnswer` |
| An operator founds a cluster on new machines | They stand in for lost founders, whose other nodes and gateways are all silent, and the order to found is given again. [More](bugs/wiped-founders-found-again.md) | `wiped_founders_found_again.py` |

The first row has no way out, since serving after the loss of a minority is promised. The third and fourth have one: an operator's word after every power cut. That [was tried](bugs/old-disks-of-moved-shard.md#in-060), and no settlement then finishes after a power cut by itself.
Requiring a pin would not close the fourth, since a whole machine goes back with its pin.

Each second run ends as soon as one thing did not go back or fall silent: an archive, a note, a pin, a clock or a member's call. Gavel uses all of these. Two more were not tried: a hypervisor's generation id, and the accounts receiver as a witness of membership.
