# A webhook is booked after a recovery has read the books

**Found by** a separately run test of the recovery's fixes. **Still open; no fix has been tried.**

**How it shows.** The receiver is stalled with a settlement in its socket when the ledgers are lost. It books that after a vouch or restore
has read its folder. The lot is then sold again, and the second sale never settles.

**Cause.** The receiver's fence rises only with the recovered shard's first delivery. Raising it while the books are read needs care: a
failed or rehearsed restore would then fence out a live cluster.

**Test.** `known-issues/late_booking_after_vouch.py`.
