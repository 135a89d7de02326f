# A staff invitation could be used again from the browser's history

**Found by** reading, when [invitations were built](../signing-up.md).

**How it showed.** The link signed any device in for a day, even after its holder had signed out.

**Cause.** It held the token itself. A link that works once needs a log, and staff have no sale.

**Fix.** It now holds a signed invitation, which a press exchanges for the token. The use is saved among the house's profiles, as an empty one under the invitation's random id. That save already gives the first key its answer again and refuses any other, so no format changes. The directory could have kept it, but every node would then hold each one for ever.

**Cost.** The profiles' shard must be up, and a closed tab needs a new invitation. Each use counts 1 KB toward the house's share of a disk. A recovery could lose the use, so [it ends every earlier invitation](invitation-outlived-a-recovery.md). A token that a house puts in `#token=` itself still stays in the history.

**Tests.** `InvitationApiTest`, and the invitation in `clients/web/e2e/sign-up.test.js`.
