# A provider's prefix was guarded too late by running gateways, and too early by the directory

**Found by** a separately run test of access and limits.

**How it showed.** One gateway restarted with a second provider, `ids=club-`. Through another, not yet restarted, the first
provider's subject `club-1001` read the maximum of the club's 1001. And one start with a mistaken `ids=s`, corrected before anyone
signed in, shut out for good every subject of the first provider that begins with `s`.

**Cause.** A gateway asked the directory once, and the directory took a prefix to be in use as soon as a gateway listed it.

**Fix.** Gateways ask every 0.5 s, and drop their cached verdicts when they learn of a prefix. A gateway that hears no current copy of the directory keeps clear of it only
once it does. A lease would close that gap, but would refuse every provider's bidder whenever the directory had no quorum.

**Still open:** a mistaken prefix stays taken. Two fixes were built, and separately run tests broke each.

| Attempt | What it broke |
|---|---|
| Take a prefix at the first sign-in under it, and hold that sign-in for 4 s while the word spreads | A bid that was the first sign-in lost its lot, with nothing down. With no directory, all of that provider's bidders did |
| The same with no hold, while running gateways avoid any prefix that appears | Ids exist with no sign-in: staff had given `club-1001` a link, the provider was dropped, and another provider's subject read his maximum. A gateway that died just after a first use also forgot it |

Shutting a subject out is the lesser harm than making two people one, so both were undone.

**Cost.** Each gateway asks a ledger twice a second for each house with a provider. A cached verdict costs one more volatile read.

**Tests.** `TokensTest.aRunningGatewayKeepsClearOfANewPrefix`. `aMistakenPrefixStillShutsSubjectsOut` and
`aGatewayThatHearsNoDirectoryDoesNotGuardANewPrefix` are expected to fail.
