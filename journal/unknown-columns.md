# An import uses every cell, or is told to skip it

## The problem

Version 0.4.0 left out any column that it did not know, named it in the summary, and answered 200. A separate review showed what that costs.
A reserve of 900 under `Minimum` was lost, and the lot sold for 100. A bidder with `On Stop: yes` was approved. A seller whose code was in an unused
column bid on their own lot.

Four earlier fixes had each added English words to lists of dangerous headings ([one](bugs/near-miss-without-space.md), [two](bugs/blocked-bidder-approved.md),
[three](bugs/rejected-bidder-approved.md), [four](bugs/advice-inverted-a-bar.md)), and then exceptions such as `Preserved` and `Declined Marketing`. A list of
what is dangerous can never be complete, and every gap in it loses money silently.

## Options

| Option | Verdict |
|---|---|
| More words, in more languages | It has the same gaps, only later |
| Judge a column by its cells, and ask if they look like amounts or like yes and no | A seller's code looks like anything, and so does a bar such as "owes for May" |
| Refuse every unknown column | Safe, but LiveAuctioneers' own template has 17 columns that Gavel has no field for |
| **Refuse every unknown column that holds data, and know the platforms' usual ones** | Chosen. A gap in a list of what is harmless costs one question |

The near-miss test and the lists for bars are deleted. The words that may stand in a remark over amounts stay, because that list also refuses what it lacks.
So does the refusal of a row called `Total`: it is incomplete, but without it an ordinary footer would become a bidder.

The upload template's headings are from LiveAuctioneers' help pages. Those of its export and of the-saleroom's are from a public program that writes such files, and were not checked
against a real export. The rest, including the bidders' address columns, are my own choice. Columns that change what is owed, such as a premium rate or "times the money",
are left unknown on purpose. `Status` and `Price` are harmless only in Gavel's own export, so such headings count only beside their program's signature.

## What mapping nearly brought back

- `map=On Stop:Status` would have read `yes` as approved, which is the [inverted bar](bugs/advice-inverted-a-bar.md) again. A mapped column of yes and no must now go to
  Approved or to Barred, and no message suggests a field.
- A house keeps its options, so one that names an absent column must do nothing. But `map=Minimun:Reserve` with `skip_unknown` would then drop the reserve. That pair is refused whenever something would be skipped.
- The page's menus first defaulted to "Leave it out", so pressing Check twice would have dropped the column and remembered that. They now have no default, and one button leaves out the rest.
  The page does not remember `column D`, or a choice between two rival columns, since neither need hold for the next file.

The answers are kept by the browser, or in a file of the command's options. Keeping them in the cluster would need a record for each house, which there is not yet.

## Rows above the header

The old test needed a number in a required column, so `uma,declined` above a list of bidders passed for a title. Now a row is asked about if it has an id and any other cell, unless
the id ends in a colon. For a catalogue I first asked about any row with a digit under Opening, and an existing test showed that this refuses the title `Sale,Spring,2030`. So a lot also needs a digit in its id,
if all the file's lots have one. A lone cell still passes for a title, and the preview shows it.

## A stricter reader must not break retries

A gateway judged a file before the ledger saw its key, so each stricter release answered "nothing was imported" to a retry of a file that had been.

| Option | Verdict |
|---|---|
| A new query for a key's answer | A ledger of 0.4.0 cannot answer it, and an upgrade is when retries cross releases |
| Look the key up before every read | It costs every import a log entry, and a sound file finds its answer at its first step anyway |
| **Before refusing a keyed file, send a step that no list has** | Chosen. Every release looks the key up first, and records nothing for such a step |

My first plan matched only the digest of the request as sent. Keys of 0.3.0 lack that, so a file with a spare column, whose retry 0.4.0 still answered, would have broken. The step also carries the digest of
the rows, read without judging them. That reading gives `ignored_columns` too, which old answers did not store. From format 4 the answer keeps how the file was read, so later readers are free to differ.

Nine keyed files were sent to a real cluster of 0.4.0. The new reader refuses seven of them. Started on the same folder, 0.5.0 gave the same bytes for all nine, including one refusal by the sale.

## The preview

A footer, a lost thousand, swapped dates, a cut last cell and `TBC` for a seller all make sound files, so no more rules were added for them. A dry run shows the ends and extremes of the file instead, with months by name.
The gateway words the lines, so the command and the page share them.

## Generated variants

A separately written generator saved five samples again, and each variant went through a real gateway into a new sale.

| Sample | Variants | Same result | Refused, with the cause | Changed on purpose, and read so | Other |
|---|---|---|---|---|---|
| Catalogue | 69 | 47 | 16 | 4 | 2 |
| The same, with `map` and `skip` | 69 | 48 | 16 | 4 | 1 |
| Bidders | 67 | 40 | 18 | 7 | 2 |
| The same, with a mapped bar | 62 | 39 | 15 | 7 | 1 |
| Workbook | 61 | 40 | 18 | 3 | 0 |

None misread an amount, time, id or status. Four of the others are a curly apostrophe, which is saved as it was written. Two were my own script failing to print in an ASCII locale, and that variant passed in the later runs.
The generator calls two of the refused forms ordinary: an added column of remarks, which is now asked about, and `4.0050E+02`, which [may have lost digits](reading-spreadsheets.md#what-generated-variants-found).

A later build, with quantities and closing groups, was given 255 variants of a new catalogue and a new list of bidders, each as CSV and as a workbook. None was misread: 166 gave the same result, 69 were refused, and 20 were changed on purpose and saved so.
The ordinary forms among the refused were the same two.

## What a separately run test found

Another 196 variants of three new samples misread nothing. Of 45 files that were written to fall between the new rules, these did:

| File | What happened | Cause and fix |
|---|---|---|
| Bidders with `State: declined` | They were approved | State was listed as part of an address. So a wrong entry in the list of harmless columns is as silent as a gap in the old lists was. It now counts only beside City |
| `Status (blocked?): yes` | The bidder was approved | Remarks in brackets were overlooked. Yes approves only if the remark holds nothing but words for yes and no |
| `Estimate (reserve)`, `Buy Now Price (reserve)` | No reserve was saved, where 0.4.0 had refused the file | The deleted near-miss test had also read remarks. A remark that names another optional field now makes the column unknown. Required columns are exempt, or `Username (email)` would be refused |

A blank under a heading `Approved` still approves a new bidder, since 0.4.0 documents that. A title of several cells above a list of bidders, such as `Spring sale,,Printed 1 July`, is asked about.
Passing rows that do not read as a bidder would spare that question, but would drop `uma,suspended` without a word.

240 keyed files were then sent to a real 0.4.0, which saved 185. The new reader refuses 23 of those. After the upgrade 184 got the same bytes again. The other had the-saleroom's headings beside a Lot column, and its
`ignored_columns` differed, because the new reader took Number and Main Image for fields. A platform's names now give way to the usual ones, and all 185 then matched. Any new heading has this cost for keys from before format 4.

The stricter reader costs little: its medians are at most 6% above those of 0.4.0. These are the ranges of three alternate runs with one ledger, on three cores of a busy machine, so they are hints:

| Lots | Way | 0.4.0 | 0.5.0 |
|---|---|---|---|
| 100 | HTTP | 33 to 34 ms | 25 to 32 ms |
| 100 | `gavel import` | 373 to 393 ms | 383 to 388 ms |
| 50,000 | A dry run, now with a preview | 3.0 to 3.9 s | 3.4 to 3.8 s |
| 50,000 | HTTP | 4.6 to 5.3 s | 5.1 to 6.0 s |
| 50,000 | `gavel import` | 5.3 to 5.4 s | 5.4 to 6.1 s |
