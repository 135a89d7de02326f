# Writes that name what they were based on

A key stops a second copy of a request. It does nothing about a first copy that arrives late, from a gateway that was frozen, or about
two people who edit from the same view. Both undid edits that had been confirmed.

| Option | Why not |
|---|---|
| The sale's edition | It ignores bidders, pauses and lowered reserves, and it is public |
| A digest of the thing, as an `ETag` | Every item of every list needs one, and an import needs one of all its rows. It also misses a write that changed nothing: a late "resume" would end a pause that a colleague had confirmed by pausing again |
| One counter for the sale, compared whole | Any approval at the desk would refuse any other member of staff's save |
| One counter for the sale, and on each thing the number of its last write | Chosen |

A client reads one number, the summary's `revision`, before anything else, and sends it as `?based_on=`. The write is refused only if what
it writes has a later number. A revision that is older than need be can only refuse too much.

- It is a parameter, not a header, because a gateway of 0.3.0 refuses an unknown parameter and would ignore a header.
- It is left out of the key's digest, so a request that 0.3.0 answered gets the same answer, and no command's answer has a new member.
- Only staff see it. In public it would betray a lowered reserve.
- It carries the epoch, so nothing read before a restore or a vouch is a basis after it.
- A list in steps counts as a write to every lot, or every bidder. Marking each unchanged row would have turned a repeated import of
  100,000 lots from no writes into 100,000.
- A list without `based_on` is based on the moment at which it begins.
- The gateway adds the revision by whose currency and zone it read a request, which is checked only against changes to those.

A `PUT` without `based_on` can still undo an edit that it has not seen, and no rule can prevent that. Its bytes are the same as those of one whose sender saw the edit and means to undo it, which must pass.
Refusing both would stop every program that was written to an earlier manual.

The forms for terms and bidders do not pass a refusal straight on. They read the record again, and give up only if a field that they
are saving is no longer as shown. So two people can still save different fields at once.

Until a shard is in format 3 it has no revision, and the pages write as 0.3.0's did. Creating a sale from the page waits for the upgrade,
since "there must be no such sale" cannot be said in an older format.
