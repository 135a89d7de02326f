# The staff pages confirmed what had not happened, or hid what had

**Found by.** A separately run test of the pages. No cost was measured.

| How it showed | Cause | Fix |
|---|---|---|
| A revocation closed its dialog in the same way whether or not it matched anyone | Nothing checked the name, and success had no words | A typed name is looked for first, and success names whom it signed out |
| A barred bidder was a green "Approved", under "Can bid" | No page read `house_status` | Staff's list and the bidder's own page combine both statuses. The count is the sale's own, and now says so |
| Adjusting a hammer price put back a waived premium | An empty box means the terms, and nothing showed the waiver | The dialog gives what is owed and fills in a waiver. The lot's page lists each adjustment's amounts |
| £300 under Book committed a client to £3,600 | The form ignored the quantity | It asks first, with the total |
| "End sale" was refused on every try | It kept the revision from when the page was drawn | A refusal reads the sale again, and says how many lots are left |
| A sale's heading counted void lots | It showed the ledger's count of ids | It counts them apart. [Lists of sales](lists-count-void-lots.md) were mended later |
| A renumbered lot was "deleted", and its new trail opened with another lot's events | Renumbering deletes and creates, and a trail belongs to an id | From format 5 the deletion names the new id. The page sets earlier lots' events apart, and says that the lot keeps its end |
| Saving the terms published a draft, with no warning | The form offered the field | Only Publish does |
| A retry of Create sale, Add a bidder or Renumber called its own success a failure | Each press had a new key | `Resender` repeats a request that got no answer |

The ledger cannot refuse an unknown name: `gavel token` and identity providers sign tokens without it. So the page looks in the 20 latest sales' bidders or histories, and if the name is not there, says so and gives those like it.
A second press goes ahead, since someone who has done nothing yet must still be revocable. A clerk who has only worked the rostrum is in no sale's own history, and so needs that press.

Keeping every earlier premium in an adjustment would be wrong, since a new hammer price usually needs a new one. The page cannot tell a typed premium from a computed one, except for nought. So it fills in only that, and shows the rest.

**Tests.** `e2e/confirmations.js`, and the revocation in `e2e/visits.js`.
