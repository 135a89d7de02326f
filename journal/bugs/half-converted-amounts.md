# Half-converted files still saved 25,000 as 25

**Found by** a separately run test of imports, with files that LibreOffice had opened in another country's locale.

**How it showed.** Four files were imported with a lot that opened at 25. Each still held text that the spreadsheet had not converted: `250.50`;
the range `30.000,00 - 40.000,00`; the range `30.000 - 40.000`, with `decimal=comma`; and, saved again as CSV, `250,50` beside `1.2`.

**Cause.** [The guard](workbook-shows-more-than-it-holds.md) knew only text with a comma or two dots, in a cell of its own, among a workbook's numbers.

**Fix.** Any text amount with a point or a comma counts. A file with both decimal marks is refused. Beside a range with thousands, a plain number
is refused if a thousand times it is within the high estimate.

**Cost.** A sound workbook that opens a lot at 1 with an estimate of `1,500-2,000` must format the column as currency.

**Rejected.** Counting every range as unconverted text. Ranges are text in every sound workbook too.

**What remains.** A file in which every amount was converted, or a CSV whose only text is its ranges, is also a sound file of cheap lots.

**Tests.** `AmountsTest.twoDecimalMarksShowThatASpreadsheetConvertedHalfTheFile`, and in `WorkbookTest`, `anyAmountLeftAsTextCastsDoubtOnSmallNumbers` and
`aNumberThatIsAThousandthOfItsEstimateMayHaveLostItsThousands`.
