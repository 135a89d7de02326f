# A charge that was unanswered at a move was booked in two systems

**Found by** a separately run test of houses.

**How it showed.** A house's accounts system took a settlement and did not answer. The house gave another URL, and the retry was booked there too. A later adjustment did the same with no fault at all, since it carries the whole charge.

**Cause.** A house's charges went to its newest address. Gavel cannot tell whether two addresses are one system, or whether a call with no answer was booked.

**Fix.** From format 5 a lot's charges stay with the address under which it closed, as they already stayed with the cluster's receiver. Each shard keeps the former addresses and the time of the last close under each. Each has its own window, so a dead one delays no new charge.
An admin's `replaces` gives an address's charges to another, and `skip` names those that it has booked.

An address that never booked a shard's [hand-over](../hand-overs.md) was sent nothing by it, so a mistyped URL needs no word. That holds only within an epoch, because a recovery may lose the entry that logged the hand-over.

| Option | Why not |
|---|---|
| Log each charge before its first call, and keep only those with the old address | A commit for every charge. It spares only those beyond the window, and does nothing for adjustments |
| Refuse the `PUT` while anything is pending | A house leaves a system because it is dead, and the directory does not know what the shards have |
| Take a refused connection for proof | It says nothing of an earlier owner's call |
| Recognise one system by sending the old hand-over with another body | Another system would book that, and a recovery would take its export for the old one's |

**Cost.** A house that only renames its system must say `replaces`, or earlier lots' adjustments wait. Its `failure` and the status say so.

**What followed.** A recovery could [lose the move itself](lost-move-charged-twice.md) or fail to [fence a former system](former-system-was-not-fenced.md), which also [lacked a new secret](former-system-lacked-the-new-secret.md).

**Tests.** `HouseIT.anUnansweredChargeStaysWithTheSystemThatMayHaveBookedIt`, and `ReceiverSwitchTest`.
