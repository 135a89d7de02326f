# Where a bidder's profile lives

**Problem.** A bidder should give their name, email, telephone and address once for all of a house's sales, on any device, and an erasure must remove them. Strangers write these, in crowds. Only the last option was built.

| Option | Verdict |
|---|---|
| The directory, beside bars | Every node copies it and nothing is dropped. At 20,000 sign-ups a second of 300 bytes, each node would take 6 MB a second for good |
| In the token | It reaches no second device, and cannot be erased |
| In each registration, of which the newest counts | A newcomer's read must ask every shard of the house to learn that there is none |
| In one of the house's shards, ranked by a hash of the bidder | The same, since the ranking changes as the house gains shards |
| In the shard of the house's first sale | Nothing promises that the first stays first |
| **The directory places a house's profiles as it would one more sale** | Chosen |

The place's id holds a control character, so no sale can have it. It costs the directory one fact for each house, and a read or a save goes to one shard. That shard counts as one of the house's, so erasures are copied
to it and waited for with no new code. A list of sales already passed over an id that was placed and never created.

A save replaces one record and stores no answer. So saving again takes no more room, and leaves no copy for an erasure to find. The record keeps only its last key, and `based_on` stops an older save from landing late,
even after an erasure. A house whose share of a disk is full can save none.

Registrations do not read it. The page copies the name and email, so a sale never waits for another shard, and saves the profile after it has registered the bidder.
At first it saved before, so an outage of that shard would have cost a newcomer two rounds of retries. It now waits at most 3 s for the read.

**Online paddles** are a second counter in the sale. It needs no switch, since no older format can hold the term.

On three ledgers as processes, a profile outlasted a backup and its restore, `gavel resend` passed over its place, and its bidder signed in again by email under the same id.

## Limits

- A house's profiles share one shard, as a sale's registrations do. Their rate was not measured.
- A profile's change is in no feed, since each event belongs to a sale. Read it on `bidder_changed`.
- A shard that is new to a house copies its old erasures, so [the house's first profile waits for them](new-sales-await-their-house.md).
- The directory counts the place among a shard's sales, and so does the total that `gavel backup` prints.
- The simulator and the outside checker save no profiles.
