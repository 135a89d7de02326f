# A provider's prefix was guarded too late by running gateways, and too early by the directory

**Found by** a separately run test of access and limits.

**How it showed.** One gateway restarted with a second provider, `ids=club-`. Through another, not yet restarted, the first
provider's subject `club-1001` read the maximum of the club's 1001. And one start with a mistaken `ids=s`, corrected before anyone
signed in, shut out for good every subject of the first provider that begins with `s`.

**Cause.** A gateway asked the directory once, and the directory took a prefix to be in use as soon as a gateway listed it.

**Fix.** A prefix is recorded as unused until a gateway has seen a good token for it. Gateways ask every 0.5 s, and drop their cached verdicts when they learn of one.
A gateway avoids every used prefix, and every one that appears while it runs, so a restart forgets a mistake. Records without the new field count as used, and so does
a house's first list in a cluster founded before 0.4.0, whose bidders may have those ids already. A gateway warns at its start of each prefix that a sign-in would take.

**A regression.** At first only used prefixes were avoided, and the first sign-in under one was held for 4 s while the word spread. A separately run test then lost a
bid that was that first sign-in, 1 s before the end, with nothing down. Nothing waits now.

**Limits.** A gateway that hears no current copy of the directory keeps clear of a new prefix only once it does. One that restarts with the old list, between the
prefix's listing and its first use, does so about a second after that use. A lease would close both gaps, but would refuse every provider's bidder whenever the
directory had no quorum. A mistaken prefix under which someone has signed in stays taken, since ids with it exist.

**Cost.** Each gateway asks a ledger twice a second for each house with a provider. A cached verdict costs one more volatile read.

**Tests.** `IdClaimTest`, and in `TokensTest`: `aRunningGatewayKeepsClearOfANewPrefixBeforeItsFirstUse`, `aPrefixThatWasUnusedAtTheStartIsAvoidedOnlyFromItsFirstUse`
(which pins the second limit) and `theFirstSignInUnderAPrefixWaitsForNothingAndIsReported`.
