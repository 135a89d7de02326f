# A webhook was booked after a recovery had read the books

**Found by** a separately run test of the recovery's fixes. **Fixed for the bundled receiver; open for a house's own.**

**How it showed.** The receiver is stalled with a settlement in its socket when the ledgers are lost. It books that after a vouch or restore
has read its folder. The lot was then sold again, and the second sale never settled.

**Cause.** The receiver's fence rose only with the recovered shard's first delivery.

**Fix.** The shard stays held after it has been given the books. Its owner tells the receiver how many bookings were read. In one transaction, the receiver
looks for a later one by an earlier owner of that shard, and only if there is none raises the fence. It now notes who sent each booking. A restored cluster asks about every
shard, because the lost one may have had shards that the backup lacks.

| Option | Why not |
|---|---|
| The command writes the fence into the books before it reads them | A rehearsal, or a restore that then fails, would stop the live cluster's settlements. It does nothing to a copy |
| Raise the fence first, and compare afterwards | A rehearsal that is pointed at the real receiver by mistake would fence the live cluster even when the books show that it is alive |
| Compare the total count | Shards that needed no vouch go on booking, so it would never hold |
| Always demand a second reading after the start | A further step in every restore, for a rare case |

**A house's own receiver** has only the webhook, and is sent nothing new. Repeating a known booking would raise its fence, but there may be none, and no answer says what else it
has booked. Sending each open lot's id under a stale token would tell, by 412 or 422, but a receiver that skips the token rule would book the probes as sales. So the guide
has the operator drain or restart it before the export. If a lot is sold twice all the same, the conflict is named, and giving the books again clears it.

**Cost.** A recovery from the bundled receiver's books needs that receiver running, and of this version, before staff can resume. `--incomplete-bookings` goes on without it.
Each booking writes one more row.

**Tests.** `ReceiverTest.aFenceRisesOnlyOnceAllThatTheShardBookedHasBeenRead` and its neighbour, `OperationsIT.aBookingThatARestoreDidNotReadHoldsTheSalesUntilItIsRead`,
and for what is open `known-issues/late_booking_at_own_receiver.py`.
