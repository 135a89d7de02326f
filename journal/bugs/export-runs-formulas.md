# Text in the export could run as a formula

**Found by** a separately run test of access control, with LibreOffice.

**How it showed.** A title of NUL and `=1+2` ran, and so did the buyer `ann;=1+3;` in a spreadsheet that also splits at semicolons.

**Cause.** Only the first visible character of a cell was looked at.

**Fix.** Control characters are dropped, and the `'` goes wherever a cell could begin: at the start, and after a semicolon, tab or line
break. Quoting every cell would not do, since a spreadsheet that splits only at semicolons ignores a quote in the middle of its cell.

**Cost.** A title such as `Vase; -chipped` gains a `'`.

**Test.** `StaffApiTest.noTextBecomesAFormulaBehindAControlCharacterOrAnotherSeparator`.
