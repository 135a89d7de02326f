# One house's revocations filled disks and heaps

**Found by** reading, while [bounding a house's bars](bars-filled-a-disk.md). Each also took 313 bytes in every gateway and receiver. In under 7 minutes one admin took a receiver's heap from 15 to 84 of its 256 MB.

**Cause.** Every node keeps each revocation for ever, and none is refused. With a plain bound, whoever had stolen an admin's token could use up the room for its own revocation.

**An attempt, which was undone.** Revocations count toward the same share as bars. Past it, a house has a reserve of 4,096, and then gets 413.
A token names the staff through whom it came, and the gateway passes those names on, unlogged. Tokens that bear one given name may use a quarter of the reserve, those that bear two a sixteenth, and so on.
A thief can issue tokens in any names, but each still bears all of his. So he can use only a quarter of the room of a token that did not come through him.
Revoking a name on one's own token counts apart, so the robbed admin can end it too. Retries and gateways' repeats always pass.

| Way | Why not |
|---|---|
| An allowance for each author | An admin can issue tokens in new names without end |
| An allowance for each name on the token | The thief would use up that of the admin who issued everybody's, or issue himself tokens in his colleagues' names |
| Always let a token end itself | It can ask thousands of times before the first takes effect |

**How it failed.** A separately run test on real processes found three faults in twenty minutes.

| Fault | Cause |
|---|---|
| A thief spent the room for ending his token, without ending it | Requests under one key each took room until the first was recorded. This one was mended |
| In mid-upgrade one token took all 4,096, and then nobody could revoke it | A gateway of 0.5.0 passes on no names |
| The robbed admin's new token, and those that it issued, could revoke nobody | They bear the stolen token's name, and freeing space did not renew the reserve |

A stolen token that cannot be revoked can fill the disk for as long as it likes, so the bound was worse than none.

**Fix.** That attempt rationed room so that a thief could always be revoked. Instead there is now a revocation that needs none. `{"everyone": true}` is one fact for each house, replaced in place, and says that its
tokens from before a date are void. It ends its sender's token too, so a thief who sends it has revoked himself. It supersedes the house's revocations up to that date, which the log's state, each copy,
gateways and receivers then delete. So single revocations can simply stop at 10,000 a house, about 3 MB of heap. The directory's owner checks that before logging, so requests in flight can pass it a little, and no logged command applies differently.

| Question | Answer | Not chosen |
|---|---|---|
| How does a copy learn of deletions? | It deletes by the same rule when the fact arrives, and skips superseded ones that come late | Tombstones would take the room that was to be freed |
| A token from a fast clock? | Gateways raise a single revocation for each holder that they have seen, and those outlast the house's date | Raising the house's date would let one token lock out every admin for a day |
| A person's date that is ahead of the ledger's clock? | The house's date passes it, up to a minute | With no limit, one wrong clock would lock a house out for good |
| A provider that sends no `iat`? | Its bidders' own tokens are spared, but not their sessions, and not its staff | Sparing staff would let a thief outlive his own request. Sparing nobody would shut such a house's bidders out for good after a restore |
| Gateways' own records? | They may take the count to 20,000 | With one limit, a confirmed revocation could not be raised or written back |

**What went wrong.** While its ledgers were still of 0.6.0, a new gateway answered a revocation of everyone with `outcome_unknown`, although it had sent nothing. The route took every failure for that. `RollingUpgradeIT` showed it, and the answer is now `upgrading`.

**What is left.** A superseded revocation's key was forgotten, [until later](late-retry-revoked-afresh.md). A revoked bidder whose provider sends no `iat` is let in again. The sender of a
revocation of everyone needs a new token to retry after a 503. A house that controls its provider can make the gateways that it calls remember tokens dated over a day ahead, beyond the cap.

Three ways to keep that bidder out were weighed later, and none is whole. The directory cannot tell whose provider sends no `iat`, so it would have to keep every bidder's revocation, which undoes the cap.
Keeping only as many as fit lets the rest in. Refusing all undated tokens shuts the provider out for good. [The first was later built](revoking-everyone-readmitted-a-bidder.md), with a cap of its own.

**Tests.** `RevokingTest`, `RevocationFeedTest`, `RevocationApiTest`, `SessionApiTest`, `DirectorySharesTest` and `RevocationIT`.
