# A vouch gave up on a node that was only slow

**Found by** `ArchiveIT`, once, on a machine with far more work than cores.

**How it showed.** `gavel vouch --lost ledger-1,ledger-2` said "no answer from ledger-3; bring back what you can, and name the rest with --lost". That node had the only disk, and had answered `gavel status` just before.

**Cause.** That message comes only from the check before the vouch, which rested on one question with 3 s for the connection, the handshake and the answer. Every later step asks again for 30 s. The node's log was not kept, so why it missed those 3 s is not known.

**Fix.** The command asks up to ten times while a node that it needs is silent. It counts questions and not seconds, so a node that refuses the connection is still reported at once.

**Cost.** A machine that is powered off and not named takes 30 s or more to be reported.

**Test.** `DrainAndVouchTest.aVouchAsksAgainBeforeItGivesUpOnANode`.
