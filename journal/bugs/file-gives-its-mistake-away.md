# Three mistakes were imported though the file gave them away

**Found by** reading the manual's list of limits for cases in which the bytes are not also those of a likely file.

| How it showed | What gave it away | Now refused if |
|---|---|---|
| `Summe,zwei Lose,150` became a lot | 150 was the sum of the other openings | The last row alone has no number, and its opening is that sum |
| A file was cut inside its last cell, and a reserve of 1200 became 12 | The lot opened at 1000 | The file stops in a reserve with no line end, and only that reserve is below its opening |
| A workbook's 7 and 8 January became 1 July and 1 August | Lots closed whole months apart | All the date cells share a day up to the 12th, and differ in month |

**Cause.** Each cell was judged alone, or against the form of its column. None of these needs a list of words.

**Cost.** A sound file of such a form must move a row, end its last line, or write its dates as text. Each refusal says which.

**What cannot be done.** A one-day sale whose date was swapped, an opening that was cut short, a row whose every amount lost its thousands, and an unquoted `100,200` are byte for byte
files that a house might mean. Refusing them would refuse those too. They stay in [the manual](../../docs/import.md#limits), with their tests.

**Tests.** `TwoReadingsTest.aFooterThatAddsUpTheOpeningsIsRefusedInAnyLanguage` and `aFileThatStopsInAReserveBelowItsOpeningIsRefused`; `WorkbookTest.daysThatBecameMonthsAreRefused`.
