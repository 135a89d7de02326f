# A formula with no saved result was read as an empty cell

**Found by** a separately run test of imports.

**How it showed.** A workbook saved by openpyxl cleared a stored reserve, and approved a bidder with no limit.

**Cause.** Only a wholly absent value counted as no result, and openpyxl writes an empty one.

**Fix.** An empty value is a result only if the cell's type says that it is text. XlsxWriter saves 0 and asks for a calculation on
opening, so in such a workbook 0 is no result either. The library reports neither the type nor the request, so `WorkbookScan` notes
both.

**Cost.** One more pass over the XML. A true result of 0 is refused in a workbook that asks to be calculated.

**Test.** `WrittenWorkbookTest.aFormulaThatWasNeverCalculatedIsRefused` and `nothingIsAResult`.

**Not done.** Refusing every empty result would refuse the common `=IF(A2="","",A2*2)`.
