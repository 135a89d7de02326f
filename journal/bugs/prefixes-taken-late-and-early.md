# A provider's prefix was guarded too late by running gateways, and too early by the directory

**Found by** a separately run test of access and limits.

**How it showed.** One gateway restarted with a second provider, `ids=club-`. Through another, not yet restarted, the first
provider's subject `club-1001` read the maximum of the club's 1001. And one start with a mistaken `ids=s`, corrected before anyone
signed in, shut out for good every subject of the first provider that begins with `s`.

**Cause.** A gateway asked the directory once, and the directory took a prefix to be in use as soon as a gateway listed it.

**Fix.** A prefix is recorded as unused until a gateway has seen a good token for it, and only used ones are avoided. Gateways ask
every 0.5 s, and drop their cached verdicts when they learn of one. A gateway gives no id under a new prefix until 3 s after it has
seen the use recorded. Records without the new field count as used, and so does a house's first list in a cluster founded before
0.4.0, whose bidders may have those ids already. A gateway warns at its start of each prefix that a sign-in would take.

**Limits.** The 3 s is a wait, not a proof: a gateway that hears no current copy of the directory for that long keeps clear of
the prefix only once it does. A lease would close that gap, but would refuse every provider's bidder whenever the directory had no
quorum. A mistaken prefix under which someone has signed in stays taken, since ids with it exist.

**Cost.** The first sign-in under a prefix gets 503 for about 4 s, and needs the directory's quorum. Each gateway asks a ledger
twice a second for each house with a provider. A cached verdict costs one more volatile read.

**Tests.** `TokensTest.aRunningGatewayKeepsClearOfAPrefixFromItsFirstUse`, `aPrefixGivesNoIdUntilOtherGatewaysHaveHadTimeToLearnOfIt`, and `IdClaimTest`.
