# One old disk of a cluster that began with one node replaced all three replicas

**Found by** a separately run test of the core.

**How it showed.** A cluster grew from one ledger to three, as every restored one does. The first node then started on a copy of
its disk from before the others joined. It owned its shards alone, gave receipts below the price, and told the others that they had
been removed. All 80 receipts were lost, and the status said healthy.

**Cause.** The old log named one voter, so the survey had nobody to wait for and proved the replica inside its constructor.

**Fix.** A replica with a history waits for its host's `Bearings`, and never takes its own word that it is alone.
[consensus.md](../../docs/consensus.md#empty-old-and-damaged-disks) lists what it accepts instead. A restore now writes its replicas as
proven and leaves a witness that the first start uses up, so a later return to that same folder is an old disk like any other.

**Cost.** The only node of a cluster that wants several replicas needs a vouch after a reboot. So does a restored node that is first
started on another machine, as another user or after a reboot, unless all its seeds answer.

**Tests.** `RecoveryTest`, `SoleFounderTest`, `NodeWitnessTest`, storms that grow from one, and the model's `GROW` and `OWN_WORD`.

**Wrong turns.** Going on when the seeds name nobody else would spare that vouch, but a founder's options need never have named the
others. A log with no entries was first exempt, as a new group. The new storms refuted that at once: a disk can go back to the
moment between its founding and its first entry. Now only the start that was told to found is exempt.

The model first let newcomers join as voters, and found a loss: a lagging second voter agreed with the founder's old disk that there were
just the two of them. The code adds a learner first, which both must commit, and a survey asks learners too. So that step is needed for safety.
