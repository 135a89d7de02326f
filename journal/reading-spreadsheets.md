# Reading a house's spreadsheet

## The problem

A misread catalogue is worse than a refused one. Once a lot has a bid its opening price is fixed, and once it has closed
it never reopens. Yet a house that is refused for saving a file in Excel's ordinary way will not come back. So the rule
is: read every spelling that has one meaning, and refuse by cell whatever has two.

## Encodings

Houses' files are usually Windows-1252, and otherwise UTF-8 or UTF-16. Strict UTF-8 with an `--encoding` option is never
wrong, but refuses the commonest file. `experiments/encoding-detectors` counts the generated catalogues, of 2,000 in each
column, that come out as the wrong text:

| Library | Many accents: 1252 | UTF-8 | One accent: 1252 | UTF-8 | UTF-16, either |
|---|---|---|---|---|---|
| juniversalchardet 2.5.2 | 460 | 0 | 0 | 0 | 0 |
| ICU 79.1 | 11 | 0 | 181 | 1,983 | 0 |
| ICU, choosing only among Unicode and Latin-1 | 0 | 0 | 181 | 1,983 | 0 |
| Tika 4.2.0, with its Mojibuster detector | 1,372 | 0 | 375 | 782 | 0 |
| JGit 7.8.1, `RawParseUtils.decode` | 0 | 0 | 0 | 0 | 2,000 |
| guessencoding 1.4 | 0 | 0 | 0 | 28 | 0 |
| **guessencoding, given six spare bytes** | 0 | 0 | 0 | 0 | 0 |

Narrowed ICU shipped first, on the strength of the first two columns, and was wrong. Those files had short titles and many
accents. A real catalogue is English prose with one `Sèvres`: ICU scores the prose as Latin-1 above one valid UTF-8
sequence, and tells Latin-1 from Windows-1252 by the first 8,000 bytes alone. The generator had tested the case that I
feared, not the usual one.

The job needs no statistics: a byte-order mark decides, then valid UTF-8 is UTF-8, and the rest is Windows-1252. JGit is
the best-kept library that reasons so, but it lacks UTF-16, which is Excel's "Unicode Text". guessencoding does all three in
one call and 7 KB. It is old and has no newer release that I know of, and it ignores the last six bytes, so it is handed a
padded copy. The price is that a UTF-8 file with one stray byte, or a Cyrillic legacy file, is read as Western.

## Separators and the header

Counting separators fails on a title above the header, and on descriptions full of commas. Instead the opening rows are
parsed with each separator, and the one that yields a row with the most known headings wins. That one rule also finds the
header, the right sheet of a workbook, and Excel's `sep=;` line.

Unknown columns are left out, since real files have dozens. But a lot whose "Seller's reserve" was left out would sell
below its reserve, so a heading that resembles a missing reserve, status or limit is refused. That was not enough, and
[0.5.0 asks about every unknown column](unknown-columns.md).

## What a file can prove about itself

`1.200` and `01/07/2030` each have two readings. Always asking would be safe and tiresome; going by the currency or the
server's locale would be a silent guess. Other cells usually settle it: one `2,50` proves a decimal comma, and one
`13/07` proves that days come first. If they prove nothing, or both, the cell is refused. Two conventions are taken on
trust: `1,200` is twelve hundred in a currency with two decimals, and a date with dots has its day first.
Later, [one slip](bugs/one-slip-divided-all-amounts.md) showed that a cell can be a false witness, and the rules were narrowed.

## What a workbook shows, and its cells do not hold

| Seen on the screen | What was read | Now |
|---|---|---|
| `$100` | 100, in the sale's currency | The format's currency is checked as a typed one is. The browser test's own workbook turned out to be in dollars, and had been importing as pounds |
| One reserve merged over three lots | The first lot's | Each row's. The library reads no merges, so the sheet's XML gets a second pass |
| No row at all | A lot | Refused. A filter hides rows that are still meant and a person hides those that are not, so neither default is safe |
| Lot `1.10`, a number with two decimals | `1.1` | As shown |

## A separator too many

`1,Vase,1,200,` under four headings pushes only an empty cell past the header, and the check had looked for a full one. Refusing
every row wider than its header would also refuse programs that end each row with a separator. So a spare cell is allowed only if
there are two rows or more, all have it, and one has no neighbours like `1` and `200`. Without the last comma that row has four
cells, and only [the other rows](bugs/separators-and-quotes-misread.md) can tell it from an opening of 1 and a reserve of 200.

## What generated variants found

A separately written generator saved four small samples again in 254 ways. Nothing crashed. These were silent misreads,
now fixed and tested:

- A row of totals in a bidder list became an approved bidder called `Total`, with the sum of the paddles as its paddle.
  Catalogues had been safe only by luck, because such a row has no title.
- Lot `1.0`, from a number format, would have been a different lot from `1`; so would one in full-width digits.
- A Mac's decomposed accents and no-break spaces made titles that looked the same and compared as changed.

It also counts `1.0000E+04` as an ordinary way to write an amount. That stays refused: Excel writes such a cell as it is
shown, so digits may be gone.

A later run, through a real gateway, wrote 132 variants of a catalogue and a list of bidders, and found no misread
amount, time or id. It did show that a bidder's name kept a line break from its cell, which a title did not. It is now
one line too.

After the changes above, 193 variants of a catalogue, a workbook and a list of bidders gave no misread amount, time or id. One
wrote 1003 as `1.003`, which became another [respelling](importing-again.md) to look for.

How a long file is saved all or none is in [its own entry](staged-imports.md).

## Where the time went

On a VM at a load of 45 to 60, `gavel import` of 10,000 lots first took 2.3 to 4.2 s, and a file of three lots took 1.6 s
of that: most of the cost was the command's own start. An AOT cache saved about 0.4 s, but needs a training run in every
build and one cache for each set of JVM flags. Changing from the JDK's `HttpClient` to `HttpURLConnection` saved about as
much for nothing, so the cache was dropped.

Loading only the subcommand that is named, and reading each distinct amount once, brought four imports in a row on a new
cluster to 2.7, 1.9, 1.7 and 1.6 s, and 100,000 lots to 9.6 s, at a load of 68. The first is the slowest because the
gateway and the ledger have not yet compiled this code.

## The rarer refusals

[The manual](../docs/import.md#amounts-and-times) has the doubts that staff often meet. These are the others in version 0.5.0.

| Cell | Why it is refused | What settles it |
|---|---|---|
| `1,200` in a file that has `25,00`; or `25,0000` | The odd one may be a slip | Correct it, or give `--decimal` |
| `250,50` or `250,-` in a file that has `1.2` | A spreadsheet may have made `1.2` of `1.200`, and `25` of `25.000` | Check the amounts, and use one mark |
| `1,200` without quotes, as in `1,Vase,1,200` under four headings | One amount or two cells. Refused if every row is like it, or if some rows are short | Quotes, or `1.00,200` |
| `01/07/2030 19:00` | January or July | Other dates in the file with a day after the 12th, or `--dates dmy` or `mdy`. It takes two to settle more than one cell |
| `10:00-11:00` | A span or an offset | One time, or `10:00 UTC-11:00` |
| In a London summer: a time under `End Time (UTC)`, in a format that adds `Z`, or beside a Time Zone of `EST` | It would be read in another zone | `--zone UTC`, or an offset in the cell |
| In a GBP sale: `$50`, a cell formatted in euros, a heading `Opening (USD)`, or a Currency of `USD` | Another currency | |
| Over amounts, a remark or a format with `%`, `cents`, `'000`, `lakhs` or any other word that is not known | It may be another unit. Known are the sale's currency and words such as `excl. VAT` and `if any` | Take it out |
| Over times, a remark such as `(NYC)`, or such a Time Zone | It may be another zone. Known are the zone's own names and words such as `local` and `dd/mm/yyyy` | `--zone`, and take it out |
| In a workbook: the date 7 November among text such as `13/07/2030`; the text `1.200,50 €`, `250.50` or `1.000.000` among numbers under 1,000 | The spreadsheet may have converted half the column by another country's rules | Check the column, and make it all of one kind. For a column of amounts that is all text, `--decimal` is enough |
| A bare `25` in a row with text such as `£30,000` or `30.000 - 40.000`: an opening of at most a thousandth of that, or another amount of at most a five-hundredth. An opening of `1` is always 1 | A spreadsheet may have made it of `25,000` | Correct it, write `£25`, or format the column as currency |
| In a workbook: a date whose format shows `11/07/2030` month first, with `--dates dmy`; or the reverse | The spreadsheet may have swapped every day and month | Check the column, and show its months by name |
| `10.0051` in a GBP sale | Too many decimal places | |
| An id or consignor `1-Feb` or `1.2E+11`, or a workbook's number that has over 15 digits or is shown as `V0012` | The cell does not hold what was typed or is shown | Format the column as text |

`1,200` is twelve hundred, unless the file shows a decimal comma elsewhere or the currency has three decimal places.
A date with dots has its day first, unless another date has its month first or the zone is in the Americas; then it needs settling too.

A file's shape and its ids can be in doubt too:

| Refused | Why |
|---|---|
| A last row that is cut short, or a quote mark that takes in the rows below | Cells or rows may have been lost |
| A second header that differs from the first. One that repeats it is skipped | The columns may have moved |
| Two columns for one field, or a cell that is merged across two fields | Either may be meant |
| Numbered image columns that are out of order, or lack one | The order of the pictures is in doubt |
| A remark that names another field, as in `Estimate (reserve)` | The column may be either, so it counts as unknown |
| `Y`, `x` or `0` as a bidder's Consignor. `N/A`, `none`, `nil`, `?` or a dash counts as empty | It may say only whether they sell |
| A first or last name alone, which the stored name neither begins nor ends with | It would replace a whole name with half of one. A name that came from the same column alone may be replaced |
| A consignor `123` where the sale has `00123`, or a lot `1.1` with the title of the sale's `1.10` | A spreadsheet may have respelt it. To have both lots, list both |
| A cell that differs from a limit that 0.3.0 or earlier saved, or from a name or email in a sale of 0.2.0 | Nothing shows whether staff had edited it. Set it by hand |
