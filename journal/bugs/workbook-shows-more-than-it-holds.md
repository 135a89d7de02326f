# A workbook's formats and half-converted columns were misread

**Found by** a separately run test of the clients, with workbooks saved by LibreOffice.

**How it showed.** Consignor `V0012`, the number 12 in the format `"V"0000`, was saved as `12`, so the seller could bid on their own lot.
`00123` in `00000;@` lost its zeros, and 15 shown as `15,000` was saved as 15. A British file that an American spreadsheet had opened
held 11/07 as 7 November, beside the text 13/07, and was imported so even with `dates=dmy`.

**Cause.** Only a format of plain zeros was understood, and its text was dropped. A cell that was a date or a number was trusted.

**Fix.** An id whose format adds text is refused, and zeros are taken from a format's first section. A date that could be swapped is refused
if its column has such text. So is text like `1.200,50` beside numbers under 1,000. The first rule wanted a comma and no sign, so a second test
got 25.000 saved as 25 beside `1.000.000` and `1.200,50 €`; those count now.

**Cost.** A sound workbook with such a mixed column must be made uniform.

**Tests.** `WorkbookTest`.

A third test got 25 for 25,000 in four more ways, all [about amounts](half-converted-amounts.md).

**What remains.** If every day is before the 13th the spreadsheet converts all of them. Where it writes their order into the format, a contrary
`--dates` is now refused; at first this missed a format that begins with a locale, such as `[$-409]`, and then one that begins with the time or the weekday, so the order is now sought anywhere in it. Excel's built-in format has no order, and the workbook is then that of a sound sale on the other date.
Refusing one would refuse every workbook for a sale in the first twelve days of a month. `WorkbookTest` has it as an expected failure.
