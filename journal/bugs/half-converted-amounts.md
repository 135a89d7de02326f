# Half-converted files still saved 25,000 as 25

**Found by** a separately run test of imports, with files that LibreOffice had opened in another country's locale.

**How it showed.** Four files were imported with a lot that opened at 25. Each still held text that the spreadsheet had not converted: `250.50`;
the range `30.000,00 - 40.000,00`; the range `30.000 - 40.000`, with `decimal=comma`; and, saved again as CSV, `250,50` beside `1.2`.

**Cause.** [The guard](workbook-shows-more-than-it-holds.md) knew only text with a comma or two dots, in a cell of its own, among a workbook's numbers.

**First fix.** Any text amount with a point or a comma counted. A file with both decimal marks is refused. Beside a range with thousands, a workbook's
plain number was refused if a thousand times it was within the high estimate.

A further test found that this refused ordinary workbooks, whatever the options: a start of 1 beside `£1,000 - £1,500`, and estimates stored as the text
`100.00`. It also still got 25 from five files, whose text was in Low and High Estimate or in the opening, or which were saved again as CSV.

**Fix.** Text in a column that also has small numbers is refused. In a column without them, it is settled by `--decimal`.
The test of size now covers each amount of a row, in CSV too, against
the row's largest that a spreadsheet would have left as text. It spares an opening of 1. For a while it spared 1 in any column, and took `100.00` for no evidence; a separately run
test then had a reserve of 1,000 saved as 1, and 25.000 as 25 beside `300,00`.

A later test had 25.000 saved as 25 where the only text left was `250,-`, whose dash was dropped unread. It now counts as `250,00` in every rule.

**Cost.** A sound file that opens a lot at a bare 5 beside `£5,000 - £8,000` must write `£5`. With `--decimal`, only size guards a column that was wholly converted.

**Rejected.** Counting every range as unconverted text. Ranges are text in every sound workbook too. Letting `--decimal` settle the test of size: two of the five
files need that option for their estimates, so it says nothing about the 25.

**What remains.** An opening of 1,000 that became 1 is also an ordinary start. A row in which every amount was converted is also a cheap lot.
`LostThousandsTest` has both as expected failures.

**Tests.** `LostThousandsTest`, `AmountsTest.twoDecimalMarksShowThatASpreadsheetConvertedHalfTheFile`, and in `WorkbookTest`,
`anyAmountLeftAsTextCastsDoubtOnSmallNumbers` and `aNumberThatIsAThousandthOfItsEstimateMayHaveLostItsThousands`.

Since `250,-` shows a decimal comma, a workbook with an opening of 1.2 and an estimate of `1.000,- - 1.500,-` in another row imports at 1.20. It was refused before only because the estimate
could not be read. That is the open case of a converted amount whose only sign is a range.
