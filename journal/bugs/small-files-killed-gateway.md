# Small files filled a gateway's heap, and files within the stated size were refused

**Found by** a separately run test of imports.

**How it showed.** A workbook of 2.5 MB whose lots shared one description, one of 2 KB with a cell in column ZZZZZZ, and two files of
one line each ended the gateway with OutOfMemoryError. Yet 200,000 lots were refused, as were 600 with commas out to the last column.

**Cause.** Cells were counted after the libraries had built a row, and text was not counted at all. The header and empty cells were.

**Fix.** `Rows` counts each cell and its text before keeping it, again after merged cells are spread, and drops the empty ones at a
row's end. `WorkbookScan` bounds columns, texts and styles before the library reads them. The text parser is stopped a million
characters into a row. A file that comes to more than its size suggested takes more of the imports' room before it is encoded, or gets
503.

**Cost.** New limits: a million characters in a row, and 64 million in a file.

**Test.** `SizeTest`; `CallMemoryTest.aSmallFileThatComesToMuchTakesRoomForIt`.

**Not done.** Counting every workbook as the largest would have made a small one wait behind two long imports.
