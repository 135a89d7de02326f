# A sale is made only where its house's changes are

**Problem.** A shard copies a house's bars, erasures and accounts system once its node's copy of the directory shows that the house has a sale there. The gateway made the sale first, and then only delayed its answer.
So [a sale could run without them](bugs/new-sale-lacked-its-houses-bars.md), and an old erasure could empty a house's first profile.

| Option | Verdict |
|---|---|
| Carry the house's revision in the command, and refuse it when it is applied | It needs a format, so it would protect nothing during an upgrade |
| The owner holds the command until its own copy of the directory shows the placement, and it has copied that | It would cover old gateways too. But the owner would parse every staff command, and even a house with no changes would wait for the copy. Not built |
| Wait before every save of a sale or profile | Edits would stop with the directory |
| **The gateway places the id, reads the house's revision, waits for the shard to have it, and only then sends the command** | Chosen |

A change either finds the placement in the directory and waits for that shard itself, or precedes it and is in the revision that is read. So a sale that exists is proof that its shard caught up, and edits need no wait.

**Profiles have no such proof in their placement,** which a save that timed out leaves behind. Waiting for each new bidder would have tied sign-ups to the directory, and a memory in the gateway would be lost at a restart.
So the shard says whether it has any profile of the house, and only a save that may be the first waits.

**Cost.** One more round trip to the shard for each new sale and each save of a profile. Neither was timed. A sale that was placed behind a cut cannot be made until that heals, though another id may go elsewhere.
While a shard's owner is of 0.7.0, every save of a profile needs the directory. A gateway of 0.7.0 keeps the old order.

**What went wrong.** The gateway's own question named no subject, so the shard refused it, and 20 tests failed at once.
