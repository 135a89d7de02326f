# A provider's prefix was guarded too late by running gateways, and too early by the directory

**Found by** a separately run test of access and limits.

**How it showed.** One gateway restarted with a second provider, `ids=club-`. Through another, not yet restarted, the first
provider's subject `club-1001` read the maximum of the club's 1001. And one start with a mistaken `ids=s`, corrected before anyone
signed in, shut out for good every subject of the first provider that begins with `s`.

**Cause.** A gateway asked the directory once, and the directory took a prefix to be in use as soon as a gateway listed it.

**The first fix.** Gateways asked every 0.5 s, and dropped their cached verdicts when they learnt of a prefix. One that heard no current copy of the directory
still gave the new prefix's ids away. A lease would have closed that gap, but would have refused every provider's bidder whenever the directory had no quorum.

A mistaken prefix stayed taken. Two fixes for that were built, and separately run tests broke each.

| Attempt | What it broke |
|---|---|
| Take a prefix at the first sign-in under it, and hold that sign-in for 4 s while the word spreads | A bid that was the first sign-in lost its lot, with nothing down. With no directory, all of that provider's bidders did |
| The same with no hold, while running gateways avoid any prefix that appears | Ids exist with no sign-in: staff had given `club-1001` a link, the provider was dropped, and another provider's subject read his maximum. A gateway that died just after a first use also forgot it |

Shutting a subject out is the lesser harm than making two people one, so both were undone.

**The real cause** was that a new prefix could cover ids which another provider was already free to give. No speed of spreading mends
that: the first provider's `club-1001` may have been bidding for a year.

**The second fix** reserves a form that no subject may complete, and the directory refuses a later prefix that covers other ids. Nothing
has to spread, so the polling and the dropping of verdicts are gone. `gavel release-prefix` frees a mistaken prefix, on the word of
the operator, who alone can know that no id has it.

| Reserved form | Verdict |
|---|---|
| Anything before a bar | Some providers' subjects are like `auth0\|1001` |
| A new mark, such as `[club]` | Short, but every later provider's default ids, `ISSUER\|SUBJECT`, would have had to change |
| **A URL and a bar** | Chosen. OpenID issuers are URLs, so the default already has this form |

A house's first list may still have any prefixes, since no gateway has taken a provider's token before it is recorded. Logged claims
carry `guarded`, so that those in old logs and backups apply as they did.

**Cost.** Adding `ids=club-` to a house that has plain ids is now refused, with advice. A gateway of 0.4.0 does not know the form, and still polls.

**Tests.** `TokensTest.aGatewayThatHearsNoDirectoryKeepsClearOfEveryPrefixThatCanBeAdded`, and in `IdClaimTest`,
`aLaterPrefixCoversNobodysIds` and `aMistakenPrefixCanBeReleased`.
