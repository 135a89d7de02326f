# The old disks of the first two ledgers of five began a second history

**Found by** `StormTest` beyond the gate's seeds: 785, and after a later reshuffle 2318, of a group that grew from one to five.

**How it showed.** A went back to when it was the only voter and B its learner. B was emptied. They proved each other and elected A, whose log lacked the commits of all five. Two bad disks of five are within the promise.

**Wrong guess.** It was put down to the harness, whose hosts always say that the seeds were asked. But in the simulator the whole product did the same, on three seeds of three.
That takes `--replicas 5`, no archive, copies from when only two ledgers had joined, seeds and notes that name no other, and the other three silent.

**Cause.** A survey trusts that some member's disk is current. So it never believed a group of one, which is that rule for three replicas alone. With five, a group of two can be wholly old too.

**Fix.** The host tells the survey how many disks are a minority of a full shard. A group with no more members than that is treated as a group of one is.

**Cost.** A cluster with `--replicas 5` and only two ledgers needs `gavel vouch` after both reboot, as one of a single ledger does. Its status says so.

**Tests.** `soDoTheOldDisksOfTheFirstTwoOfFive` in `SoleFounderTest` and `RecoveryTest`. The model loses a commit with `WORD_OF_TWO`, and is safe in 14,787,572 states without it.
That search has faults only once the group has grown. With earlier ones too, it was stopped unfinished at 47 million states.
