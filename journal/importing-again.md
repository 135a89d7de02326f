# Importing again changes only what the file says

Since 0.6.0, [one merge](weighing-cells.md) decides between a cell and an edit.

**Problem.** A file was turned into whole lots at the gateway, with zeros for missing columns and times worked out from the
options. So a file without a Reserve column cleared reserves, and correcting a title with the default gap moved every lot. A list
with a Status column approved whoever had been declined since. `007`, saved by Excel as `7`, became a second lot. The dry run
said only "2 changed". Of the 19 cases first written for `ReimportApiTest`, 17 failed on 0.2.0; the one for `Idempotency-Key` passed.

## Where to merge

| Option | Why not |
|---|---|
| The gateway reads the sale's lots and fills the gaps | The command would depend on what the sale held, so a resent file would have another digest and get `key_reused`. An edit between the read and the commit would be undone |
| Merge as each row is moved into place | Checks and the dry run need the merged row before the commit |
| **The ledger merges each row as it stages it** | Chosen. The command says which columns are absent. The row keeps a hash of the entry that it was merged with, and an edit in between refuses the file |

It is all reached through new fields, so old log entries apply as they did.

## Closing times

Remembering the first close and the gap in the sale was the obvious fix. But stored sales have neither, and a sale loaded from
one file for each day has several. The lots' own ends are the record that every sale has. Rows now arrive in natural order, and a
cursor passes along them: a known lot keeps its end, and a new one follows the row before. Only a gap that is actually given lays
the lots out afresh. A lot slipped in between two others [goes halfway](bugs/slipped-lot-shared-its-end.md).

A first close is compared with the file's first lot, not the sale's. Otherwise sending the second day's file again would move
that day by a day.

## Bidders

A missing Status column already kept the status. The fault was a column that still said `approved`, and a limit that staff had
lowered came back the same way. "A file never loosens anything" would stop a house from raising limits by file. So the sale
remembers what files last said of each bidder, as it does for lots, and only a cell that differs counts. That record has its own
key, because the bidder's is rewritten at every bid. Bidders stored earlier have none, so a decline has a rule of its own: a file
lifts only one that a file made. Their limits and names can still be put back once, and the dry run names such a limit.

## Respelt ids

Treating `7` as `007` outright could overwrite a different lot, and always refusing would fail 99 rows of any file that Excel
had opened. The title decides: the same title is the same lot, and another is refused. No new index is needed, since lots are
already stored in an order that ignores case and leading zeros; trailing zeros take a look or two more. Bidders have the same
fault, and it is worse there: `00123` was declined, and `123` would arrive approved.

## Naming every change

Keeping changes in the import's record, like its faults, would have capped them at 1,000 and rewritten them at each step. Each
step's answer carries its own instead, and the gateway asks again for any whose answer was lost.

## What it costs

50,000 rows over HTTP, two runs each, on a shared machine at a load of about 80, so only roughly:

| | 0.2.0 | After |
|---|---|---|
| Lots into an empty sale | 6.9, 4.8 s | 5.7, 4.7 s |
| As many more, each looked for under other spellings | 4.6, 5.8 s | 7.5, 8.3 s |
| A dry run that changes them all | 3.5, 3.7 s | 5.8, 6.2 s, and 3.4 MB |
| Bidders into an empty sale | 6.2, 6.3 s | 5.8, 6.8 s |
| As many more, with numbers for ids | 5.7, 5.7 s | 10.9, 10.7 s |

## Forms

The staff pages had the same fault. Editing a bidder's email sent back the status that the row had when it was drawn, and saving a
sale's title sent back its old premium. They now send only what was edited. A sale's `PUT` replaces all its terms, so the page
reads them just before; two saves within one round trip can still cross. "Add a bidder" sends `create`, which the ledger checks,
because a look from the page first would race.

A currency is checked at the gateway, against the JDK's ISO 4217 table, since replicas on different JDKs must not disagree. A sale
stored as `YEN` cannot change its currency once it has lots, so it may keep that code. Importing a file into such a sale used to
throw.

## Every doubt

[The manual](../docs/import.md#importing-again) has the refusals that staff often meet. In version 0.7.0 these cells are refused too, since Gavel cannot tell whether they or an edit are the newer:

- An old cell in a row with a new title, or with another description, condition or images where lots share a title or the file is long, since the edit may have been meant for other goods. `--same-goods` says that it was not, and `--edits keep` alone gives no edit to goods with another title. There is no doubt if a nearby row gives the old goods a new number, with the edited value.
- Such a row even if it agrees with the edit, where another row moves the old goods without it, or in a long file may do so.
- A cell for a blank that staff may have cleared or erased before [an upgrade](../docs/upgrading.md#what-earlier-releases-leave-behind).
- An old reserve, if a save by hand has since left the reserve out.
- The row of a lot that you have deleted or renumbered, even if another lot has that number now. Only `--edits replace` lists it there again. Other goods may take a free number if a nearby row has the old title.
- The first row for a lot that you have renumbered or offered again, if it has another title, or changes a lot that it cannot tell from the number's earlier one. `--same-goods` says that it is for this lot.

Edits stay guarded when a lot gets a new number or is offered again. Closing times have these doubts:

- If the lot before it closes ahead of its turn, as with its group, a new lot follows the last one that is in its turn. A file that leaves that one out is refused if the new lot would not close after it. So where a part of the sale closes before lower numbers, give its new lots their times.
- If the re-offer has been given another time, an earlier offering's row is refused where it would overrule that, or would take the first close. Give the row the re-offer's id.
