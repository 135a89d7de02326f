# A command on a cold sale stopped its owner

**Found by** a separately run test.

**How it showed.** Staff withdrew sixty large lots while a colleague re-offered lots of cold sales. The ledger exited with status 70. By reading, one bid that was dated ahead would have done the same.

**Cause.** For a command that must be retried, the owner looks up whether its lot is about to end. That read a pack, and nothing caught its absence.

**Fix.** A retired sale has no end to race, so that look-up reads no pack. All other reads of the past go through [one method](../reading-the-past.md).

**Cost.** Once a shard has packs, a bid looks its sale up once more in memory.

**Test.** `RevivalTest`, and `RetirementPropertyTest` on the replica that has no packs.
