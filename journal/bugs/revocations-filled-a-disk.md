# One house's revocations can fill a ledger's disk

**Found by** reading, while [bounding a house's bars](bars-filled-a-disk.md). It was shown in the simulator only.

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

**Test.** `DirectorySharesTest` pins the open bug.
