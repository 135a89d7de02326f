# A vouch trusted an archive that no receiver could confirm

**Found by** reading the fix for a lagging archive, after a separately run test of the archive had sold a lot twice with the bundled receiver.

**How it showed.** In the simulator, two ledgers and the store's newest objects were lost. With a receiver other than the bundled one, the vouch ended its hold although a booked close was missing.

**Cause.** "This receiver cannot say" and "it has booked nothing" were the same answer, 0. Houses' own receivers were not considered at all.

**Fix.** An owner ends the hold by itself only if the bundled receiver agrees and no house has its own. Otherwise it stays held, and says why. `gavel vouch --whole-archive` releases exactly the shards that say so, with the requests that end any other vouch.
So that word cannot release a shard whose log lacks part of the archive, or whose books are known to be ahead, and the protocol did not change.

**Cost.** With such receivers, a vouch needs that option or the bookings, as a restore does. The house drill now gives it.

**Test.** `ArchiveRollbackTest.aVouchStaysHeldIfTheReceiverIsNotTheBundledOne` and `aVouchStaysHeldIfAHouseHasItsOwnReceiver`. `ArchiveIT` runs the command.
