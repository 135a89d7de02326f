# One house's long edits cost a gateway its leases

**Found by** a separately run test, after [the heap's fix](waiting-edits-held-their-trees.md).

**How it showed.** 500 edits of 254 KiB waited for their sale's import. When it ended, one of another house's bids had no answer for 4 s, and the next 17 got 503 `outcome_unknown`: the gateway had lost its lease.

**Cause.** Only a `PUT` took [its house's turns](large-saves-queued-at-the-ledgers.md), and an edit is a `POST`. So all 500 waited at once, and each was parsed when the ledger's answer came.
Those answers came together, and a lane bounds the time that it gives to clients' input but not to answers. It was silent for longer than a lease allows.

**Fix.** Every body of 4 KiB or more from staff takes those turns, whatever its method. Lists and files keep their own. In the same test all 62 of the other house's bids were then decided, the slowest in 0.3 s, and the gateway's peak fell from 1,439 MiB to 507.

**Cost.** A long edit that finds 384 KiB of its house's under way waits, and gets `overloaded` after 1.3 s, as a save does. In that test 496 did.

**Test.** `SaveTurnsTest.anEditWaitsForItsTurnUnparsedAsASaveDoes`.
