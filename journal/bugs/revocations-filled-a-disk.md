# One house's revocations could fill a ledger's disk

**Found by** reading, while [bounding a house's bars](bars-filled-a-disk.md). It was shown in the simulator only.

**Cause.** Every node keeps each revocation for ever, and none was refused. With a plain bound, whoever had stolen an admin's token could use up the room for its own revocation.

**Fix.** Revocations count toward the same share as bars. Past it, a house has a reserve of 4,096 (`RevocationReserve`), and then gets 413.
A token names the staff through whom it came, and the gateway passes those names on, unlogged. Tokens that bear one given name may use a quarter of the reserve, those that bear two a sixteenth, and so on.
A thief can issue tokens in any names, but each still bears all of his. So he can use only a quarter of the room of a token that did not come through him.
Revoking a name on one's own token counts apart, so the robbed admin can end it too. Retries and gateways' repeats always pass.

| Way | Why not |
|---|---|
| An allowance for each author | An admin can issue tokens in new names without end |
| An allowance for each name on the token | The thief would use up that of the admin who issued everybody's, or issue himself tokens in his colleagues' names |
| Always let a token end itself | It can ask thousands of times before the first takes effect |

**A slip.** The new field at first made such a revocation wait for format 5. `ReleaseTest` guards that.

**Another,** which a separately run test found on real processes. Requests under one key each took room until the first was recorded, and the rest then got 422. So a thief could spend the room for ending his token without ending it. A key now takes room once.

**Cost.** Past the share, a token with more than six names revokes nothing, and four stolen tokens can together use up a colleague's room. Freeing space ends both.
The reserve is in memory, so each new owner of the directory grants it again: about 10 MB of a disk, as shares are counted.

**Tests.** `DirectorySharesTest.aThiefWhoseRevocationsAreFillingADiskIsStoppedAndCanBeRevoked`, `RevocationReserveTest`, and `RevocationApiTest.theDirectoryLearnsWhoseRoomARevocationTakesAndMayHaveNone`.
