# A vouch commits a close that had been overruled

**Found by** a separately run test of the recovery's fixes. **Still open; no fix has been tried.**

**How it shows.** An owner dies with an uncommitted `confirm` for Ann. The other two sell the lot to Bob, that is booked, and they are lost.
After a vouch for the survivor, with whole books, Ann is invoiced, the books say Bob, and the lot never settles.

**Cause.** The survivor's uncommitted tail is applied under its old token, so before the sale is held. `Reconciliation` then finds the lot
closed, and nothing lets the books overrule a close that was never delivered. The settler also delivers while the shard awaits the books.

**Test.** `known-issues/vouch_commits_overruled_close.py`.
